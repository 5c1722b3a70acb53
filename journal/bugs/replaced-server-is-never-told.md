# A replaced server was never told to stop

## How it showed

A process whose name had gone to another machine ran on for ever, and answered `/readyz` with 200. After a mistaken `accept-loss` whose names were used again, both sides still confirmed edits 45 s after the partition had healed.

Found by the review of `c04ea8f6`.

## Cause

Peers dropped a retired incarnation's hellos in silence. It thus had no session through which its mirror could show it the later registration.

## Fix

Every answer to a hello, a refusal too, says which incarnation the answering server's mirror lists under the greeter's name, with the mirror's era and `seq` (`NameRegistry`).
A registered process stops if that is another incarnation at a higher `seq` than its own mirror's. The statement is a fact about the directory's history, so a delayed or replayed
hello cannot stop the rightful process, and neither can a stale mirror. A later era counts only if the peer also refuses the process, since it may merely have lost the registration.
If the successor has taken over the advertised address too, the refusal goes to the hello's source address.

The new random fault found a sibling. If the old process greets a peer that has not yet heard of the registration, while the successor is out of that peer's reach for a second,
the peer retires the *successor*, and the link stayed down until one of them restarted. Now a process that is refused and not told to stop [begins a new session](successor-shut-out-for-good.md) with new keys (`Hello.alias`).
Messages may have been lost with the first session, so both ends leave the views that they shared, and join again.

## Test

`ReplacedServerTest`: the three tests in which the first process stops, does not displace its successor, or has displaced it.
`HandshakeTest.anIncarnationWhoseAddressWentToItsSuccessorIsRefusedWhereItsHelloCameFrom`.

## Cost

Wire 5: three more fields in a hello. Refused hellos are now answered, with a datagram of the same size.

## What is left

A process that reaches no server that knows of its successor cannot be told. A frozen process that wakes after its successor has registered stopped even if the successor had stopped too, which [is fixed](server-stops-for-a-namesake-that-is-gone.md).

## The attempt to break it

The renewal of sessions was checked by reading, and ran in the random seeds with `REPLACEMENT`. Calls, feeds, the audit log, state transfer and the failure detector reset their state at every new session, and not only for a new incarnation.
Calls and feeds are numbered for the life of a process, so a late answer matches no later call. A renewal cannot repeat a pair of aliases, and so cannot repeat a key, even if both ends renew or the link was dormant.
No way was found to stop the rightful process. The seeds found [a storm of hellos](hello-storm-at-a-former-address.md), which is fixed.

One older limit was noticed, and [is fixed](retired-incarnations-forgotten.md): a link remembered only 64 retired incarnations.
