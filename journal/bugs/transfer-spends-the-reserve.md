# A transfer under way could spend the reserve of a full disk

## How it showed

A server's disk filled while it was catching up. It went on logging what it fetched, until a write waited for a segment that could not be made, and every group's writes waited behind it.

One snapshot or checkpoint of more than the reserve, 48 MiB, did the same if the disk had filled just before.

Found by the review of `c04ea8f6`, which argued it from the code.

## Cause

Only the start of a transfer checked for room. And the log learns that its disk is full only when it next creates a segment, which it did after it had accepted a write.

## Fix

Each response is checked. A transfer in the background pauses while the log has no room. One that a view waits for may use the reserve.

A response, a checkpoint or a large piece of one is logged only if its segments exist (`Log.reserve`). Otherwise the log creates them first. For a snapshot it does so while the chunks arrive.
If that fails, the log gives up some history and tries again a second later, and the other groups go on writing to the reserve. The server reports its disk as full meanwhile, so a move to it is planned again.

## Test

In `LargeCheckpointTest`: `aTransferStopsWhenTheDiskFills`, `aSnapshotLargerThanTheReserveDoesNotBlockALogWhoseDiskHasJustFilled`, `aSnapshotThatHadNoRoomIsFetchedAgainOnlyOnceThereIsSome`,
and `aCheckpointInOneTurnDoesNotBlockALogWhoseDiskHasJustFilled`.

## Cost

A response whose segments are not there in time is fetched again, and such a checkpoint is serialized again. A large snapshot has up to half as many segments again created ahead, which the log then fills.

## The attempt to break it

A member whose snapshot did not fit still said that it had room, and [its board waited for it](flush-that-does-not-fit-the-disk.md).

## What is left

Nothing of this bug. A checkpoint that does not fit a full disk is [not written](idle-board-pins-a-full-disk.md#what-is-left), and so frees nothing.
