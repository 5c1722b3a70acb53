# A copy of the history outran its disk

## How it showed

In the simulator, a replica with a slow disk copied a history of 48 MB. What waited to be synced grew for as long as the copy lasted.
Every board of the server waits behind that backlog, and at 32 MiB the server refuses edits.

Found by a reviewer who tried to break [an earlier fix](history-lost-with-disks.md#the-attempt-to-break-it).

## Cause

`HistoryCopier` asked for the next page as soon as it had handed the last one to the log.

## Fix

It asks once that page is on disk, as a state transfer does.

## Test

`HistoryCopyTest.aCopyWaitsForADiskThatIsSlowerThanItsLink`.

## Cost

One sync for each page of about 1 MiB.
