# Independent tests of stand-ins

**No confirmed edit was lost, and no all-clear was false.** Three bugs were fixed. In the worst, an absent server that lost its place erased its history, even if that was the last.

## On real servers

Six servers in three zones shared three cores, and held four boards of 21,000 edits each. A writer for each board recorded every confirmation, 4,222 in all. A zone was killed, and every board took a stand-in. Then:

1. A backup was made and verified, and a board was deleted and brought back.
2. Two more servers were wiped, the second as soon as the first was ready.
3. The zone returned, with one old disk and one empty one.
4. Another zone was wiped, after `ok-to-stop` had agreed.

Between the steps, one to four servers were asked for these things, and the answers were checked against the record.

| Promise | Result |
| --- | --- |
| The history has every confirmed edit at its `seq`, with no gap and no 410. | held |
| `?seq=`, `?asOf=` and a filter give the right state or edits, also through a stand-in. | held |
| A watch from 0 and `POST /v1/changes` give every edit, and no snapshot. | held |
| A stand-in copies no history, and a returning server only what it lacks. No parked history stays. | held |
| `ok-to-stop` refuses a server whose stop would leave a majority without the history. | held |
| `…/retention` gives `oldestStateSeq`. | A stand-in left it out. It now passes the request to a member that has the history. |

The first run had 1,500 edits a board, and proved less than it seemed to: a newcomer that is under 20,000 entries behind replays the log, and so has the history. Only that run had a purge and a resize. The load was about 40 edits a second, and no watch stayed open through a fault.

## In the simulator

The absentee was left with the last history, by deleting the files of both other regulars.

| Then | With stand-ins, before the fix | Without |
| --- | --- | --- |
| The absentee is drained, and returns. | It erases the history. | The board waits, and keeps it. |
| It returns after `--replace-after`, or after a resize. | The history counts as lost. It came back only because rebalancing chose that server at once. | The board waits, and keeps it. A resize was not run. |
| Both other regulars are declared lost instead, and it returns. | The board answers 410, and a kept copy has the history. | not run |

A dead member leaves a roster only once a majority of the next one has the whole history. The group enforces that, but the directory forgot an absentee without asking the group. A board now reports when no majority has the whole history (`HistoryReporter`), and its absentees then keep their places. The report takes a second or two, so a history that is lost within that time before a drain or a replacement is not covered.

A drained absentee cannot join a roster, so its drain waits until the operator cancels it. Letting it hand over its history without a replica would end that wait, but needs a new way to read a history. In the last row of the table, the board now [takes its history back](../decisions/history-from-kept-copies.md).

## A stall of 15 s that had nothing to do with stand-ins

`DirectoryLossTest` failed on seed 4 with a refused read just after a heal. It looked like an impatient test, but the board stood still for 15 s. A server that is fenced renews its sessions and keeps its incarnation, so a proposal on its way is lost. The coordinator still counted the invitee, and waited for its last-resort timeout.

That needs the sessions to return one by one. If they return together, the coordinator briefly sees no possible quorum and starts again, so the first two attempts at a scenario passed without the fix. An invitation now lapses with its session (`ViewChangeTest.aProposalThatIsLostWithItsSessionsIsMadeAgain`).

## Changed tests that were reviewed

- `AllClearTest` keeps its former case and adds one. `HistoryScenario` and `HistoryCopyTest` use notes that do not compress, so that copies stay slow. All are as strict as before.
- `PermanentFailureCheck` waits longer by `--replace-after`, only in the new seeds that have outages, and then asserts the same.
- `UnreadableWrites` rightly hides no acknowledged write beside an old disk: one old and one damaged disk of three are outside the assumptions. It skips the fault for any old disk in the fleet, which is a little more than is needed.
