# Spreading overfilled a new server with a small heap

## How it showed

A server with a heap of 128 MB joined five with 512 MB. Spreading alone took it 19 MB beyond its limit of 54 MB, so its boards could not grow, and further replicas waited there for memory.
When another server died, five or six boards were not repaired (P104), and a board whose new member was waiting stalled. Nothing was lost.

Found by a tester of the core, on real servers.

## Cause

- Each member reserves room on a newcomer in its own account. The members of different boards therefore spent the same report, and all fifteen moves began at once.
- A member also took a move for a repair, which may use more room, if it had not yet heard from the newcomer.
- A learner asked to join as soon as it had fetched the log, although it might still be replaying it. It could thus replace a working member before it found that the board did not fit.
- A reservation lasted while its learner waited for memory, so the board was never [sent elsewhere](full-heaps-are-chosen.md).

## Fix

Only the newcomer sees all of its arrivals, so it has a say.

- A learner asks to join only when it has delivered what it fetched (`SeekingPhase`).
- A learner of a board that has its redundancy waits at the server's limit, and not only at the ceiling (`DeliveryMemory`).
- A member gives up its reservation if the learner waits and the server's report has no room for the board (`Arrivals`). The learner then erases itself. The member may try that server again after 6 to 21 s.
- Only a missing member of the roster makes a move a repair.

A learner knows only a bound of what a message adds, whereas the members know the board's size. So if they have not called the move off after 12 s, the learner goes on as it did before. A server lets one learner do so every 12 s.

None of this touches a quorum. It delays an admission or withdraws an intended roster, as a cancelled target does. A learner that has logged the view that adds it is neither delayed nor erased.
No board waits for another's reservation or turn for more than a fixed time, so a stalled board holds up no other.

## Test

`MoveToSmallHeapTest.spreadingLeavesASmallNewServerWithinItsLimitAndRepairsGoOn` and `aNewcomerReplacesNoMemberBeforeItKnowsThatTheBoardFits`.
On real servers, spreading now stops 1 MB short of the limit, and the repair takes 28 s.

## Cost

A move or a repair ends only when the newcomer has replayed the log, which takes longer for a slow application. A move that is called off has copied part of a board in vain. No format changes.

## What is left

Spreading may fill a server right up to its limit, and repairs may still take it beyond. Its boards then cannot grow until it has [sent some away](placement-ignores-heaps.md).

A board that was once far larger [did not move at all](shrunken-board-never-moves.md).

## The attempt to break it

A tester showed two moves that the first version called off for ever: the repair of a board onto a server that had not seen the death itself, and the drain of a board whose log passes through a state far larger than its present one.
A move is now called off only once for each newcomer, and a repair never. The tests are `aRepairGoesBeyondTheLimitOfAServerThatHasNotSeenTheDeath` and `aBoardThatWasOnceLargerThanTheRoomIsNotCalledOffForEver`.
