# Nothing waited for history that had been put back

## How it showed

Three servers started without their history's files, and `status` listed the gap. The files were put back on one of them. While the others copied from it, `ok-to-stop` allowed that server to stop with the only copy.

Found by an independent test of the all-clears, on real servers.

## Cause

Edits stayed marked as lost until each had arrived, and nothing waits for lost edits.

## Fix

When a peer supplies an edit that was lost, `EditHistory` withdraws the mark from all later ones. The copy then marks again those that still nobody has.

## What is left

The mark stays until the replica next asks, which is within seconds of a restart of a member, and otherwise within 17 minutes. `status` lists the gap from its first edit meanwhile.

## Test

`HistoryHandoverTest.editsThatWereLostAreAwaitedOnceTheirFilesArePutBack`.
