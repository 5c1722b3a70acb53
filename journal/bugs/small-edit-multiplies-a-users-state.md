# Small edits of a user's app could fill the heap unseen

## How it showed

One edit of a few bytes made a state seven times as large, and the board still counted for its former size. Found by the author of [that count](grown-app-does-not-fit-its-restore.md), in the accounting.

## Cause

An app tells its size only through `toJson`, which was called again only when the edits' own bytes suggested growth.

## Fix

A state cannot grow by more than its edits allocate. The server now reads the thread's count of allocated bytes around each edit, and measures the JSON again once the sum passes half of what the board counts for, and 64 KiB. A replay counts too, so a restart forgets no growth. The count only admits edits, and decides no outcome.

## Test

`UsersAppMemoryTest.aSmallEditThatAllocatesMuchIsCountedAtOnceAndAfterARestart`.

## Cost

An app's JSON is written once for each 2.5 times its length that its edits allocate. The time was not measured. The built-in apps pay nothing.

## What is left

The count follows the edit, so one edit that needs more than the free heap still ends its servers. JSON that grows without allocations, as by sharing objects, is seen late, and its restore can need a larger heap (`aStateThatOneSmallEditHasMultipliedFitsItsRestore`, expected to fail).
