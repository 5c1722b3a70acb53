# Under a quota the history never gave way

## How it showed

The history grew until the quota was used up. New edits were then left out of it, or all edits were refused.

Found by an independent test of the history, on real servers, with an imitated quota.

## Cause

The room came from the size of the volume, which does not show a user's quota.

## Fix

After a failed write, `QuotaProbe` writes a trial file. If that finds no room for 15 s on a disk that reports plenty, the quota is at most what is in use on the volume. A history beyond its share of that gives up an eighth of its room.
The log frees what it can, so that a pack can be rewritten. See [the design](../decisions/history-is-never-dropped.md).

## It came back with the front log

With a quota of 200 MB, the logs took 96 MB and the history 104 MB, which was just over its half. The front log's 8 MB reversed those figures, so the history was within its share, and all edits were refused for good.

The logs are sized for the volume, so they can take much of a quota. On a disk of known size the history leaves a quarter free beside them. It now gives way down to that size under a quota too, but never to less than half of its share. Other programs' files still do not count. A smaller front log would only have moved the threshold.

## Cost

Edits are refused until the quota is recognized, again after each start, and no alert comes before that. On a volume with much data of others, a quota acts as a full disk.

## Test

`ArchiveRoomTest.underAQuotaTheOldestEntriesMakeRoomForNewOnes`, `theyDoSoIfTheLogTakesOverHalfOfTheQuota` and `aQuotaThatOtherFilesHaveUsedUpCostsNoEntry`.
