# Testing the guards of the view change that no scenario missed

**Decision:** Five guards that could be removed unnoticed all stay. Each has a scripted test, and a planted bug that names that test. **Status:** still holds.

## The problem

A review removed eight guards of the view change. Without five of them, 242 scenarios of the group layer and 120 random seeds still passed.

## What each protects against

| Guard | Without it | Planted bug |
| --- | --- | --- |
| `ViewChangeReports.onStillWedged` checks the round. | An answer from before a late report completes the quorum, although the reports were never true at one moment. | `count-any-round` |
| `WedgedPhase` syncs before it answers a recheck that names a new log. | The view names that log before a quorum has recorded so. A member that then crashes does not know that the log's predecessor was supplanted. | `recheck-before-sync` |
| `WedgedPhase` reports only to the process that proposed. | A coordinator restarts before its promise is on disk, and proposes the same number with its own admission. It gets a report from a member that never logged that admission. | `report-to-successor` |
| It answers only that process's recheck. | The same, one round later. | `answer-to-successor` |
| It waits only for that process. | The member waits for the second process, which waits for its report until it gives up after 15 s. | `wedged-for-successor` |
| `ViewChangeReports.onReport` checks the roster's epoch. | A report overtakes its sender's status, and counts towards a quorum of a roster that the sender knows to be over. | `count-later-roster` |
| `SafeTracker.close` tells the log that the view is installed. | A coordinator tells a member that a roster is installed, leaves the view before its next step, and later [withdraws](../bugs/stalled-newcomer.md) the roster that the member has delivered. | `withdraw-told-roster` |

The tests show each rule being broken. Only the last goes on to two orders, and none to a lost edit.

The check of a recheck's sender is probably redundant, since a coordinator rechecks only those that have reported to it. We did not prove that for a replica that is erased and opened again in one process, so the check stays. Its test makes the recheck by hand.

## Why three guards needed another harness

Two guards need only a held wire and a stalled disk, and have scenarios in `ViewChangeTest`. The others need a sync or a message to overtake a replica's step. On a busy server a step can wait for many turns. A scenario with one board has no such backlog, and cannot choose what a turn contains.

`BareReplica` therefore runs a production replica and log on links, a disk and a failure detector that do nothing until the test says so. We chose whole replicas over single phase classes, so that the real code builds the statuses and reports, and the test shows that the race can happen. Only two messages are made by hand: the recheck above, and the proposal that ends the coordinator's view in the last test.

Our first plot for the second proposal wiped the coordinator. The proposals were then equal, because an empty log with a low promise is not admitted. It takes a restart on the same disk.

## Results

All seven tests pass on seeds 1 to 200. With its bug planted, each fails on all of seeds 1 to 20, at the assertion of its rule.
