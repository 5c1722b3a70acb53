# Boards outgrew the heap, at once or at the next restart

## How it showed

A planner filled 30 boards, and their servers died. `json` boards that were grown by `copy` took 19 MiB while they ran, and more than the heap after a restart.

## Cause

Each board was limited, and their sum was not. A copy shares its original's memory until the document is parsed again.

## Fix

A state estimates what it would take after a restore, and bounds what an edit can add (`SizedState`). `BoardMemory` allows two fifths of the heap for all states. Edits in flight reserve their bound. An edit that may grow a board needs room on every member, and must leave an eighth of the board's size free. A new board and a move wait for room, and the log says so. A move that restores redundancy may go on up to half of the heap. No app rejects anything that it accepted before.

## Test

`BoardMemoryTest.boardsStopGrowingBeforeTheHeapIsFullAndSmallOnesGoOn` and those after it; `SmallHeapTest`; `MoveToSmallHeapTest`; `JsonAppTest.copiesCountAsTheMemoryThatTheyTakeAfterARestore`.

## Cost

The server that takes an edit parses it once more. One full member stops the growth of all its boards, and a drain waits while the new member is full. A server whose boards already take over two fifths of its heap refuses their growth after the upgrade. A `copy` needs room for twice its document.

## What is left

A member that has been gone for many seconds is not waited for, so the others may outgrow its heap meanwhile. A `PUT` that waits for room is not told why. The size of a user's state is a guess from its JSON, and any edit of it counts as growth.

## The attempt to break it

Copies through all members at once [broke it](bug-members-spend-the-same-room.md), and so did [restores and waiting boards](bug-restores-and-foundings-outside-the-account.md). `bench --scale 0.2` with the default heaps met no refusal, and used a third of the room for states.
