# A board was 404 in the first moment of a restore

## How it showed

Clients kept running through a restore on five real servers, and two of eighteen Java watches ended for good as `no_such_board`. Watchers that asked every 10 ms
got that answer from three of the five servers.

Who found it was not recorded.

## Cause

The directory's group answers barriers as soon as it exists. The edit that founds the cluster, and says that a restore is under way, follows 50 ms or more later,
or never if the command is interrupted. In between, the empty directory counted as proof that a board does not exist.

## Fix

`BoardResolver` refuses a request for an unknown board until the cluster has been founded.

## Test

`WhichClusterTest.noBoardIsSaidToBeMissingWhileARestoreFoundsTheCluster`.

## Cost

None.
