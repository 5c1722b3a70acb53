# Congestion control that tolerates light packet loss

**Decision:** Links use QUIC's loss detection and NewReno, but the window stays at 32 datagrams or more while loss is
under 15%. The first four probes do not back off. **Commit:** `ef28af0`, then `4cf397e`. **Status:** still holds.
[slow-servers](../decisions/slow-servers.md) added pacing for paths that lose over half of their datagrams.

**The problem.** Retransmissions must not flood a narrow path or a slow receiver, yet steady random loss of 1 to 5% must
not starve a link. The starting point was QUIC's loss detection and NewReno (RFC 9002).

All figures are from the tests' network in memory, with a 1 ms round trip and 1,000-byte messages.
The narrow path passes one datagram a millisecond and queues ten.

| window | bytes a round trip at 1% loss | at 5% | resent on the narrow path |
| --- | --- | --- | --- |
| NewReno, floor of 4 datagrams | 26,600 | 9,500 | 5.5% |
| floor of 32 datagrams | 48,000 | 40,400 | 196% |
| **floor of 32 while loss is under 15%, else 8** | 48,000 | 40,400 | 16% |

Without loss a link carries 486,000 bytes a round trip, so light loss still costs a saturated link
nine tenths of its rate. What is left, 40 MB/s to each peer at this round trip, is far more than
edits need, but state transfer over a lossy path is slow.

**Two wrong guesses**, each found by a test in `RetransmissionTest` on its first run.

1. *Slow start back up to the floor once loss is light again.* On the narrow path 35% was resent.
   Growing by one datagram a round trip brought that to 16%.
2. *Double the probe timeout each time, as QUIC does.* With 5,000 messages a second and 30% loss for
   2 s, as few as 367 a second arrived, and the backlog then left at 2.2 to 2.6 times the calm rate.
   At that loss every other probe or its ack is lost, so doubling makes very long stalls. Leaving the
   ack delay out of the timeout when the sender has asked for an ack at once helped (1,300 a second
   at worst). Not doubling for the first four probes cured it: over three seeds at least 4,965
   arrived in every second, for at most 1.6 times the calm bytes. Raising the least window from 4
   to 8 datagrams made that 1.5 times.

**Acks** ride on every datagram, and wait up to 4 ms for one. That delay was chosen and not tuned: it
trades datagrams against the time to notice a lost tail, which is under 7 ms here. Acks also carry
the number below which all frames are delivered. Without it, data that arrives 900 ms behind the
small packets (Corosync #622) is given up for lost each time and never counts.
