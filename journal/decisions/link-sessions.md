# Link sessions: telling a restarted server from its earlier process

**Decision:** A session begins only with a handshake message that echoes a fresh challenge, so a delayed message from a
dead process cannot displace its successor. Idle sessions are never closed; they shrink to a few counters. **Commit:**
`ef28af0`, then `4a9766b`. **Status:** still holds. [security](security.md) added the rotation of the secret from which
session keys are derived.

**The problem.** Each start of a server is a new *incarnation*. The group layer relies on one guarantee of `Links`: once
a session with a new incarnation has begun, no message from the earlier one is ever delivered. Incarnation numbers are
random, because a counter would repeat after a disk is wiped. So no datagram shows which of two incarnations is the
later, and clocks cannot decide it because they may jump.

**The choice.** A server keeps one challenge for each peer, begins a session only on a hello that
echoes it, and draws a new one whenever a session begins. The earlier incarnation was dead by then,
so it never saw the new challenge. Peers that never had a session share a first challenge, and so
nothing is stored for a stranger.

Weighed and not built:

- *Remember the dead incarnations.* That misses one whose answer was delayed and which therefore
  never had a session. `theDelayedHandshakeOfADeadIncarnationCannotDisplaceItsSuccessor` is that
  case. A short list is kept anyway, for two running servers that were given one name.
- *Fresh keys from each handshake.* Crossing handshakes would then give different keys, and need a
  tie-break and a way to carry streams over. Keys derived from the secret and the two incarnations
  alone make every handshake between them end in the same session. The price: no forward secrecy,
  and incarnations must come from a good source of randomness, since a repeated pair repeats nonces.

**Finding a restart.** The new incarnation can't read what is sent to the old one, nor tell who sent
it. It returns the header in a signed 34-byte *prompt*, the smallest datagram there is, and the
sender starts a handshake. A proxy may not pass prompts back, so 150 ms without an answer brings
hellos too. All hellos are 448 bytes, so answering a replayed one amplifies nothing.

**One name at two addresses.** A new incarnation at an unexpected address has either moved or been
given a running server's name. The incumbent gets a second to echo the newcomer's incarnation; if it
does, the newcomer is turned away. At first any hello from the incumbent counted, so a replayed one
could have stopped a server that had really moved.

**The cluster id is in every datagram**, at 8 bytes. Two servers can meet before either knows its
cluster, and a check in the handshake alone would let that session live on.

**Evidence.** `LinkPropertiesTest` passed 5,000 seeds of loss, duplication, delay, garbling, replay,
pauses and restarts. With the drawing of a new challenge taken out, 20 of its first 100 seeds fail.

## Idle sessions lie dormant

Sessions were never closed, at about 7 KB each, and moves to other ports give a server one with everybody in time.
Closing one needs fresh keys, a way to tell a peer that may not be listening, and new streams; and each far move would
then begin with a handshake. So we do not close it. After 0.4 to 0.8 s with nothing under way, a server keeps only the
session's counters (`IdleSession`), and routing and liveness drop what they had for that peer. The keys follow from the two
incarnations, and the counters go on where they were, so no nonce is used twice and the peer need not know. What is left
we reckon at 300 bytes a peer: a megabyte among 3,200 servers, so not quite nothing.
