# Other programs' files erased the history, once for each lane

## How it showed

A file left the disks 45 MB short of their free quarter. Servers with four lanes kept as little as 33 of 173 MB of history.

Found by an independent test of the history, on real servers.

## Cause

The room shrank with the free space, and each lane made up the whole lack.

## Fix

The lanes have one `SharedRoom`, which other files [can keep from growing](history-fills-a-shared-disk.md) but cannot shrink. All their boards get one limit, from sizes that were measured during the present shortage.

## Cost

A disk that other files fill refuses edits sooner, since the history no longer makes way.

## Test

`ArchiveRoomTest.anotherProgramThatFillsTheDiskCostsNoEntry` and `theLanesOfAServerShareOneRoomAndOneLimit`.
