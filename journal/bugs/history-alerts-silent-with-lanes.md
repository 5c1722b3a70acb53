# The history's alerts were silent on servers with several lanes

## How it showed

`tessera_archive_failing` was 3, and the rule asked for 1. With eight lanes, `tessera_archive_full_percent` was 37 at 82% of the share.

Found by an independent test of upgrades, on real servers.

## Cause

The first gauge was summed over the lanes. For the second, each lane took all the room that was left for its own.

## Fix

The first takes the highest lane, and the rule asks for more than 0. The second is computed for the whole server, and also rises when other files fill the disk. The other summed gauges were read, and are all amounts.

## Cost

None.

## Test

`ArchiveRoomTest.theLanesOfAServerShareOneRoomAndOneLimit`, and `release/alerts.test.yml`.
