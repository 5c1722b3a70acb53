# Deleted audit files were not put back on a mounted volume

## How it showed

Each data folder was a volume with room, mounted on a file system that had none. The audit files were deleted on all servers, and after a restart their records were gone.

Found by an independent test of the handling of failed reads.

## Cause

The guard measured the free room in the folder above the files, which for the audit log lies outside the data folder.

## Fix

It measures the files' own folder, unless that has been deleted.

## Test

`GuardedFolderTest.theRoomThatCountsIsThatOfTheFoldersOwnFileSystem`.
