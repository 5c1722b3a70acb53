# A board that was deleted during its founding left its name free

## How it showed

A `PUT` of a board was answered with 504 because its servers were paused. The operator deleted the board, and was answered with 200. A second deletion was 404, and the client's resent `PUT` made the board again.

Found by a tester of the operator's tools, on real servers.

## Cause

The directory dropped the entry of a board that was still being founded, and recorded no deletion.

## Fix

It records the deletion, as for any other board. Such a board has taken no edit, so it still need not be closed first.

## Test

`DeletionTest.theNameOfABoardThatIsDeletedWhileItIsFoundedIsRetired`, and `DirectoryTest.aDeletionOfDiskFormat9LeavesTheNameOfAnUnfoundedBoardFree` for old logs.

## Cost

Format: the directory's `Delete` has one more field in disk format 10, and a deletion without it is replayed as before. An operator who deletes a board whose founding hangs must choose another name for the next.

## The attempt to break it

On real servers, six boards that were deleted during their founding kept their names retired.
