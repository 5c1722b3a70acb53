# A folder that its own server had put back took no `vouch`

## How it showed

An independent test of [the check for copied folders](clone-takes-a-vouch.md) deleted a running server's data folder, which the server put back. Then a second server died, and the first lost power. A true `vouch` for it was refused, so its boards needed `accept-loss`.

## Cause

The place of a proof covers the folder's inode. The running server went on logging the place of the deleted folder, and its next start found another inode.

## Fix

A server that makes its folder anew stores the former inode there, in a file `*.place` that is named for the new one. A copy has yet another inode, so the file means nothing in it. Earlier releases ignore the file, and the place of format 11 does not depend on it.

## Cost

One small file, and only after such a deletion.

## Test

`DestroyedFilesTest.aFolderThatIsPutBackKeepsItsPlaceAndItsCopyDoesNot`.
