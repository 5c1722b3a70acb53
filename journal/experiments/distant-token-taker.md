# A busy token that moved behind a slow link

**Decision:** The balancer passes no token to a server whose heartbeat round trip exceeds the suspicion timeout.
**Commit:** "group: never balance a token onto a server behind a slow link". **Status:** still holds.

**Problem.** Random seed 4035125 failed the liveness check at `d87a5d7`. C could not reach A, and its datagrams to B took 677 ms. B and A served the board well.
Ten seconds after its last flap C counted as steady, and it ordered nothing, so B's balancer gave it a busy token. A was then left out, and each commit waited for the slow link.
A backlog grew. C then evicted A, and B needed seven round trips to fetch the backlog for that view change. The board answered no new edit for ten seconds.
We first suspected thrifty ordering, the failure detector's probes and the log's reserve. The trace pointed to none of them.

**Fix.** The failure detector already measures the age of each echo. The balancer now skips a server whose latest echo is at least 375 ms old.

**Not chosen.** These options were not run.

- Counting a distant server as unsteady would also keep a token that is already behind the slow link from returning, because both ends see the same round trip.
- The link's round-trip estimate is updated only by acknowledged data, so on an idle link it could stay high long after a pause.

**Still open.** A quiet token returns to its preferred sequencer even if that server is distant, and nothing moves a token away from a server with only one slow link.

**Evidence.** With the fix on `d87a5d7` the seed passes, and its trace first differs at the token pass at 14.04 s, after the last fault.
`BalancingTest.aBusyTokenGoesToNoServerBehindASlowLink` fails without the fix. No checker or limit was changed.

**Review.** A server that was behind with its socket took every echo's age for zero, and so forgot that a neighbour was distant just when it was busiest.
It now keeps its last finding (`FailureDetectorTest.aDistantNeighbourStaysDistant…`).
