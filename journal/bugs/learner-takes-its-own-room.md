# A move waited for ever for room that its own learner had taken

## How it showed

A small server was added to a fleet. It fetched four boards, and was never let into any of them. Nothing was lost.

Found by a scenario of the simulator, on its seventeenth seed.

## Cause

Each member reserves room for a newcomer by itself, and any of them may invite it, but only the sequencer admits it. If another member found the room first, the learner's copy used it, and the sequencer waited for room that could never come.

## Fix

A member needs no reservation for a learner that has replayed the board and waits to be let in. That learner already has the memory.

## Test

`MoveToSmallHeapTest.aLearnerThatHasTheBoardIsAdmittedWhicheverMemberFoundTheRoom`.

## Cost

None.

## The attempt to break it

A tester read the change, and ran five earlier cases of moves onto small heaps on real servers, which passed.
