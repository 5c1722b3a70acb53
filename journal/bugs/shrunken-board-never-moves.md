# A board that had been far larger never moved to a server with room for it

## How it showed

A resize or a drain waited for ever, although the new server had room for the board. Found by a tester of [the limits on spreading](spreading-overfills-a-small-heap.md).

## Cause

A newcomer is sent the log while the donor has all of it. It thus passed through the board's largest state, and waited there for memory.

## Fix

A donor sends an empty replica a snapshot if the state has shrunk by a fifth and by 128 KiB since its peak (`Shrinkage`, `StateTransferDonor`). A donor was always free to choose a snapshot, so no format changes.

## Test

`MoveToSmallHeapTest.aBoardThatWasOnceFarLargerMovesToAServerWithRoomForItsPresentState`.

## Cost

The newcomer copies the history separately, as after any snapshot. If the board shrinks by a fifth during a move and the newcomer waits, the members call the move off, and it begins again 6 to 21 s later (`Arrivals`, `MoveToSmallHeapTest.aBoardThatGrowsAndShrinksWhileItIsBeingCopiedStillMoves`). A member still waits for the room of the larger state, and `status` lists it.
