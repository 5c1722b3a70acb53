# Large moves stayed on the heap, and ended servers

## How it showed

Each of 1,100 empty boards took one move with a part of 240 KiB. A server with a heap of 256 MiB ended with `OutOfMemoryError` at the 690th, and was nearly as full after its restart (P17). No release had this bug.

Found by a tester who tried to break [the fix for held moves in the history](held-move-missing-from-history.md), on real servers.

## Cause

That fix kept a copy of each part that had been held during a checkpoint, until its board had had up to 15 more edits. A large part makes a checkpoint due by itself. The buffer also kept its size afterwards.

## Fix

A part is copied only if the log really lacks its message, as after a refill. The buffer is replaced once a batch with parts has been written.

## Test

`HistoryTest.aPartWhoseMessageIsKeptIsNotCopiedIntoMemoryAndSnapshots`.

## Cost

None.

## The attempt to break it

Two runs on real servers with large moves, kills, wipes and pauses had all 4,433 confirmed edits in the history through every server.
