# Drains and new boards waited for ever on a server with a full heap

## How it showed

One board had filled the heaps of its three servers, among seven. A fourth server was drained, and five of its replicas stayed bound for the full ones, although others had room (P102).
Five of six new boards were still being founded after two minutes (P29). Nothing was lost.

Found by a tester of the core, on real servers, with no fault.

## Cause

The directory chooses servers by their number of replicas. It knows neither the size of a board nor the memory that a server has left, so the board's members [wait for that memory](boards-outgrow-the-heap.md). Nothing ever changed the choice.

## Fix

A member that has waited for 5 s asks the servers of the board's cells how much room they have (`RoomFinder`). If enough have room, it gives their names to the directory, in a `Redirect`.
The directory then replaces the newcomers that lack room, or founds the board again in a new group. It does so only for a founding, and for a board that is too small or has a member that is down or must leave. Pinned servers are never replaced.

Both steps were possible before, and are safe for the same reasons: a target may change at any time, and the directory accepts either a new group or the mark that ends a founding, never both.

Marking such a server as full, [as is done for a disk](full-disks-are-chosen.md), was rejected. A heap that is full for one board has room for a smaller one, and a fleet of well-filled servers would have stopped its repairs.

## Test

`MoveToSmallHeapTest.aDrainGoesToAnotherServerThatHasTheMemory` and `newBoardsAreMadeOnTheServersThatHaveTheMemory`.

## Cost

A new kind of change in the directory, as part of disk format 10. Such a board waits 5 to 10 s, and may end up with two replicas in one zone. While it waits, its members monitor the servers of their cell.
A board still waits if its own cells have too little room, and so does a move that only spreads load.

## The attempt to break it

A tester found that repairs still went straight to full servers, because they may use the last of a server's room, and so never waited. A restart of 3 s also made a waiting move pass for a repair. Those boards then refused edits.
A board may now use that room only once it has lacked a member for 11 s, which is time for two searches. A repair that has no better place is that much later.
The tests are `soDoesTheRepairOfADeadServersBoard` and `aBriefRestartDoesNotReleaseAMoveThatWaitsForMemory`. A run with eight faults on seven servers, three of them full, lost and doubled nothing.
