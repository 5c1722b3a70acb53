# A drain onto a server with the same heap never ended

## How it showed

Three servers held six boards that took 86% of their limit. One was drained onto an empty server with the same heap. The last board never moved, and `status` showed no trouble.

Found by an independent test of the promises, on real servers.

## Cause

A board may grow while an eighth of its size stays free, but moved only if its whole size stayed free. Only the members knew of the wait, and they only logged it.

## Fix

A board whose server is being emptied first looks for a server with that much room, as a repair does. After 11 s it takes any whose limit it fits under (`MoveNeed`). Its outcomes no longer count against the states' limit then. Spreading and resizing keep the wider margin.

If a drain, a repair or a resize still waits, the members name the server in their answer to a survey, and `status` lists the board as `short_of_memory`. An earlier release ignores that field.

## Test

`LargeBoardsTest.aServerCanBeDrainedOntoAnEmptyOneWithTheSameHeap` and `MoveToSmallHeapTest.statusSaysWhyADrainCannotFinishUntilTheHeapIsRaised`.

## Cost

A drain can fill a server until its boards cannot grow, as the drained server's could not.

## What is left

The directory knows nothing of memory, so it moves no board off a server that drains or repairs have filled (`MoveToSmallHeapTest.aBoardThatARepairHasPutOnASmallHeapGrowsAgainOnceALargeServerJoins`, expected to fail). That needs a new change of the directory, and has not been tried.
