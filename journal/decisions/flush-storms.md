# Cascading view changes when CPU is short

**Decision:** A server does a bounded amount of membership work between heartbeats, lengthens its timeout for a peer
that it has wrongly suspected, and does not restart a view change that is merely slow. **Commit:** `8cb7c68`.
**Status:** partly superseded by [stragglers](stragglers.md): the coordinator no longer waits for a slow member.
[demand](demand.md) replaced the single queue of 256 steps a turn with two priorities.

## The problem

Nine servers held 20,000 idle boards on a machine that was short of processors. One was wiped and
restarted, and the cluster never recovered: after 40 s the boards that we looked at were stalled on
every member, one of them at view 56, and each server's log showed it suspecting most of the others every few
seconds. No simulation had shown it, because a simulated turn takes no time.

The cause was a feedback loop. When the failure detector changes its verdict on one peer, every replica that shares a
board with that peer has work to do, here about 5,000 replicas. The server did all of that work in one event-loop
iteration (*turn*), and sent no heartbeat meanwhile. Under load we saw turns of 765 ms, twice the silence after which a
server is suspected. Each suspicion then woke 5,000 replicas on eight other servers.

## What we changed

1. **A turn gave at most 256 replicas their step.** The rest waited for the next turn, after the
   heartbeats. The work in a turn is still bounded, but now [by priority](demand.md).
2. **Patience grows with mistakes.** A neighbour that is back within 1.5 s of being suspected, in the
   same incarnation, had only been slow. From the second such mistake its timeout grows by 375 ms
   each time, up to 1.5 s, and it wears off by one step every 10 s. A long pause or a crash is no
   mistake, so neither slows the next failover. A silence that patience forgives still counts as
   a flap, so the token stays away; the test of flap damping caught our first version without that.
3. **A slow view change is not given up.** The coordinator used to start again after 3 s, which adds
   work exactly when there is too much. It now learns from standings that a member has walked away,
   and its timer, at 15 s, is only a last resort. It also waited for a straggler as long again as its
   quorum had taken. That wait [was later removed](stragglers.md).

## Numbers

Nine server processes pinned to four cores that other work was using too; one run each.

| | before | after |
| --- | --- | --- |
| suspicions while the boards were made (two servers) | 49, 69 | 8, 8 |
| views installed by then, for 9,778 replicas | 12,552 | 9,828 |
| a wiped server is ready again | never (gave up at 40 s) | 16.6, 11.8 and 10.7 s, for three wipes in a row |

The three changes went in together, so we do not know how much each gave.

## A wrong guess

Reading the design, we had paced the view changes that can wait, and thought that enough. The storm
was made of the ones that cannot.
