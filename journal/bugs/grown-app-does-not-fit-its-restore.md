# Boards of a user's app that had filled the heap could neither shrink nor be restored

## How it showed

Boards of a user's app were grown by edits until three servers were nearly full. Their backup was refused by three servers with the same heap. At the limit they also refused every edit for good, even one that would have shrunk them. Nothing was lost.

Found by a tester who tried to break the [fix for restores that outgrow the heap](restore-outgrows-the-heap.md), on real servers.

## Cause

Such a state counted for five times the JSON of its base, and twice the edits since. A restore makes a base of everything, so the same state could count for 1.9 times as much, and a restore has only a quarter more room than edits.

A server cannot tell from an edit whether it enlarges a user's app, so every edit needed room. Edits leave the count only when an accepted edit makes a new base, and at the limit none was accepted.

## Fix

A state now counts for at least four times its present JSON (`ReplayLog`), so a restore adds at most a quarter. The JSON is measured only when the edits since the last measurement could matter. A board that does not grow therefore counts as before.
Counting all edits four times had been tried first, and was undone, because it pushed such boards over the limit.

An edit that has no room is multicast with the flag `mayNotGrow`. Each replica applies it, and undoes it if the JSON has become longer (`GuardedState.applyUnlessItGrows`). It is then refused, and leaves no outcome. Otherwise the state gets a new base, which drops the edits that were kept. A refused edit does that too, if it saves memory.
The verdict depends only on the log, and on no replica's heap, so all replicas and all replays agree.

## Test

`UsersAppMemoryTest`, and `GuardTest.aStateThatItsEditsHaveGrownCountsForLittleMoreOnceItIsRestored`.
On three real servers with heaps of 200 MiB, eight boards were grown until they were refused. They then took shrinking edits, agreed after a kill of all servers, and were restored on the same heaps.

## Cost

Format: the flag is new in wire 7 and disk format 10. Speed: the state is written about three more times between two bases. At the limit, each edit costs every replica about as much as saving and restoring the state, even if it is refused. A server therefore tries one edit of a board at a time, and refuses the others meanwhile.

Availability: a board that its edits have grown counts for up to 1.7 times as much as before, so a nearly full server can need a larger heap after the upgrade. A new base can add a quarter to its count, so at the limit such a board must lose about a fifth before there is room to grow. Multi-board edits still need room, as they do in the built-in apps. A board that shrinks while there is room gives its memory back only at its next base.

## The attempt to break it

A tester found three faults, on real servers.

- The trial of an edit [ran the servers of a large board out of memory](second-state-outgrows-the-heap.md).
- A trial began by writing the state as it was, so the edit that repaired a state which the app could not write was rejected as `app_failed`. The length of the replay log now stands in for that of such a state, which is the same on every replica. A growing edit of a state that cannot be restored is `overloaded` too (`GuardTest.withoutRoomAStateThatCannotBeSavedRefusesGrowthAndIsRepairedByAnotherEdit`).
- The count assumed that an edit adds at most its own size, so the backup of an app that fills in defaults still did not fit. The JSON is now measured once soon after each base, which costs one more `toJson`, and later edits count for as much as the last ones added. If the JSON would still count for over a quarter more than the board does, a backup saves the replay log instead (`UsersAppMemoryTest.editsThatAddMoreThanTheirSizeAreCountedForIt` and `aStateThatHasOutgrownItsCountALittleIsSavedInAFormThatCountsForLess`).

The tester's reproductions of the last two pass now.

## What is left

Edits that suddenly add far more than the earlier ones did [were not seen until the next measurement](small-edit-multiplies-a-users-state.md).
