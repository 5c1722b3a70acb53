# After an upgrade, a very large board of a user's app ran its servers out of memory

## How it showed

Under disk format 8, a board of a user's app had grown to 21 MiB of JSON on servers with heaps of 176 MiB, or to 26 MiB with 256 MiB. After an upgrade with the same heaps, servers ended with `OutOfMemoryError`, some as they started. Nothing was lost.

Found by a tester who tried to break the [fix for such boards](second-state-outgrows-the-heap.md), on real servers.

## Cause

Such a board is over the present limit, so each of its edits was [tried](grown-app-does-not-fit-its-restore.md#fix) by saving and restoring the state, for which the heap was too small. The edit was in every replica's log by then, and a start replays it.

A start also needed more heap than a running server. It held the checkpoint three times beside the replay log that it made of it: as it was read, as the group's snapshot, and as the app's state. At one time it also [built a second state](corrupt-checkpoint-is-served.md#the-attempt-to-break-it).

## Fix

- An edit is tried only if eight times the state's JSON is free (`GuardedState.rebaseBytes`). Otherwise it is refused before the multicast. A board within the present limit has that room, unless remembered outcomes take it for some minutes, or its server is near the ceiling.
- A start holds one copy of the checkpoint beside the replay log, as taking that checkpoint did. The log lets go of what it has read once that is decoded (`Ledger.replay`), and the replay log is read in place (`Decoder.field`).

## Test

`UsersAppMemoryTest.noEditIsTriedOnABoardThatIsTooLargeToBeRestoredInTheFreeHeap` and `aRestartCopiesTheReplayLogOutOfTheCheckpointOnlyOnce`, and `LedgerTest.aReplayLetsGoOfTheBytesOfACheckpointOnceTheyAreDecoded`.
A real server with a checkpoint of 26 MiB ran out of memory at its start with 192 MiB, on the build of format 8 too. It now starts with 160 MiB. A tester's board of the same size now starts with 192 MiB, but not with 176.

## Cost

Availability: a board whose JSON takes more than about a twelfth of the heap refuses all edits until its servers have larger heaps. Only an upgrade, a smaller heap, or growth that was not counted makes such a board. If it alone fills the states' share of the heap, as in the tester's case, the other boards cannot grow meanwhile either. No format changes.

## What is left

The factor is a guess about the app, so one that needs far more to parse its JSON can still run out of memory in a trial. A member with a smaller heap [now waits](trial-overfills-a-smaller-member.md).

## The attempt to break it

A tester backed up large boards on heaps of 270 to 340 MiB. The backup succeeded or was refused with a reason, and no server died.
