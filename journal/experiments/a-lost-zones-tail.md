# The longest wait after a zone's loss

**Result:** in the simulator, the longest wait of the worst seed fell from 8.9 to 5.4 s, and one-core servers no longer stop for a full collection as a failure begins. What is left is the time for which a needed server stands still.

## Where the time went

The runs are `simulate starved --scene heal --servers 13 --pipelined --load 0.9 --fault-seconds 36 --seconds 0 --stall-millis 300 --stolen 0,0,0,0,0,0,0,0,0,0,0,0,25 --slowest-cost 5`. We traced each attempt of each edit that took over 2 s, on seed 2.

| the slowest edit, a move | seconds |
| --- | --- |
| Its board has no majority, since the limping member is suspected | 0 to about 6.3 |
| Its hold from before the stall is aborted | at 6.7 |
| It sleeps, although both boards work | 1.7 |
| The last attempt, behind the backlog | 0.6 |
| in all, of which it slept 6.3 | 8.9 |

The least possible is the time for which the board lacks that member. The slowest single edits were confirmed after 6.3 to 6.4 s.

**Why moves are refused.** The slow edits met 4,882 refusals for `no_majority`, 1,078 aborts because a voter did not vote, and 11 for `in_doubt`. All of those that we read were true: a board needed a member that was silent. A move cannot wait in the server as a single edit can, since its hold on the other board would block that one too. It needs two boards to work at once, and often loses one more attempt to its own abandoned hold, just when its back-off is longest. We changed nothing in the commit.

## The back-off, by itself

Cells give the longest wait after the cut in seconds, and the resends.

| seed | up to 3 s | up to 0.5 s | that for moves only | all of this round's changes |
| --- | --- | --- | --- | --- |
| 1 | 3.4; 5,872 | 3.4; 5,343 | 3.4; 5,828 | 2.1 |
| 2 | 8.9; 8,107 | 7.6; 9,138 | 7.6; 8,583 | 5.4 |
| 3 | 1.9; 1,594 | the same | the same | not run |
| 4 | 3.1; 4,835 | 2.9; 4,780 | 2.9; 4,965 | not run |

The last column also has [swaps](../decisions/swapping-a-member.md), which halved the views while the stand-ins came (464 against 894 in the busiest 5 s), and the changes to the failure detector. We did not run those two apart.

A flat limit of 0.5 s would probe a long outage six times as often. With it, a watch in `WatchesTest` also took over 10 s to find the one server that had returned. So the limit is 0.5 s for ten seconds, and then a twentieth of the time since the first failure, up to 3 s. That equals the second column in these runs' range. Connections keep the old delays.

## Full collections

The workload `lost-zone` ran once each way, on 16 cores of a shared machine, with heaps as on a machine of 4 GiB.

| | before | with `-XX:MetaspaceSize=256m` and `-XX:SweeperThreshold=100` |
| --- | --- | --- |
| full collections for each start | 2, of 43 to 241 ms | none |
| longest wait | 2.1 s | 1.7 s |
| longest wait after the zone's return | 0.98 s | 0.20 s |

The second run also had the flat limit of 0.5 s. The collections of the first were all for `Metadata GC Threshold`, which nobody had suspected. Those for `CodeCache GC Threshold`, of 300 to 410 ms, were seen in longer runs on 18 servers, and this run did not show them. A small program with a code cache of 8 MiB confirmed both halves of that option: it ends those collections, and a nearly full cache is still swept.

## A restart before the loss

We also ran `lost-zone` once each way with `--kill 1 --fault-for 17 --set faultAt=29 --set faultFor=15 --set seconds=52 --set warmup=8`, on a busier machine. No edit went unanswered in either, so this timing did not show [the roster of four](../bugs/roster-of-four-meets-a-lost-zone.md) on the old code. **The new code's run was the worse one:** its longest wait was 3.0 s, after the zone had returned, against 1.3 s. During the loss they had 0.8 and 0.7 s. We did not trace or repeat that.

## What stands in the way

- **The stall itself.** A board of three with a zone lost needs both others until it has its stand-in.
- **The old generation.** It grew by about 0.3 MB a second in the calm, so by that rate a one-core server has a full collection about twice an hour. We did not run long enough to see one.
- **Young collections** took up to 230 ms while the boards were made, and 20 to 70 ms later.
