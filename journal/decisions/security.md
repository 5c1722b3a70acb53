# Rotating the cluster secret without restarts, and other security findings

**Decision:** A session between two servers has one cipher for each secret that a server holds, and each datagram
identifies its cipher. The secret can therefore be rotated without a restart or a negotiation. **Commit:** `f3a97af`.
**Status:** still holds.

**The problem.** The keys of a session between two servers were derived from the cluster's secret and the two servers'
incarnation numbers, and the group layer relies on a session never being reset. So changing the secret required a
restart, and a session that outlived the old secret would have stayed open to anyone who knew that secret.

Weighed and not built:

- *Three rolling restarts.* Each is a view change on every board of every server, and a restart is what
  an operator least wants after a leak.
- *A new secret sent through the directory.* One command, but whoever has the old secret reads the new one.
- *Agreeing on a secret in the handshake.* It needs a tie-break for crossing hellos, and does nothing for a
  session that is already open.

**The choice.** Nothing is agreed. A session has a cipher for each secret that its end holds, and each cipher
has its own session id, which datagrams carried anyway. A server seals under its first, and opens under the one that
the id names. Datagram numbers run on, so no nonce repeats even if a secret returns. The wire did not change.
The secrets are files beside the first, so the command line does not change either.

Three servers took 4,500 edits a second on a machine that was busy with other work, and steps 2 and 3 were
taken on all three at once: no resend, no view change, no new session on the server that was asked. The longest
wait in the seconds around them was 87 ms, against 84 ms in the twelve before. Under TLS the same load cost 250 µs of CPU an edit against 234;
that is one run each, so it shows only that the cost is not large. TLS has not been measured at the peak.

## What a forged datagram costs

CPU time in `DatagramLinks`, on Java 17 with one secret, not counting the socket:

| forgery | ns |
| --- | --- |
| Another wire version | 4 |
| An unknown session, once the 3,200 prompts a second are spent | 22 |
| A hello | 705 |
| 1,400 bytes behind a session's real header | 2,048 |

## What writing the claims down found

- **Prompts left state.** The core kept nothing of a stranger, but the socket's address book kept each address that
  it sent to, and started afresh at 16,384. Five seconds of forged senders would have made it forget every peer that is known
  by a host name. Replies to strangers now go past it.
- **One token has endless spellings**, because base 64 is read leniently. The cache of genuine tokens was bounded
  at 20,000 entries, and a hello could be 8 MiB. It is now bounded in characters.
- **The outbox wrote at the head of the pipeline**, to save a copy. With TLS at the head, that is past the encryption. It now writes just inside.
- **Netty takes a key that is not the certificate's**, which is what the files hold halfway through a renewal. So a new pair
  first shakes hands with itself in memory.

## Tokens of an identity provider

Rights are roles with a prefix, not the claims `admin` and `write` of our own tokens: a provider serves other
applications, and their `admin` must not be ours. A token that names an unknown key is `refused` while the keys are
fetched, and not called bad, because clients give up on a 401; and no event loop waits for the provider.
