Partly superseded by [No `seq` means two edits](../decisions/no-seq-means-two-edits.md): the new boards of a restored cluster no longer start at 0.

# After a restore, a name that the backup lacked could mean a second board

## How it showed

A board was made after the last backup, and again after the restore. An old watcher resumed without a snapshot, and an old `ifVersion` cancelled another ship's call. The name of a board that had been deleted before the backup could be taken again too.

Found by a tester of the operator's tools, on real servers.

## Cause

Only the boards in a backup jump to a new `seq`. A backup did not hold the retired names. A watcher that was ahead of its replica was taken to have come from a faster one.

## Fix

A backup ends by listing the names of deleted boards, and a restore retires them before it enters any board.

A replica whose watcher is ahead of it passes a read barrier. If the watcher is still ahead, it has seen edits that this board never had, and gets a snapshot once the board has reached its `seq`.

## Test

`NamesAfterARestoreTest`, and `WatchTest.aWatcherFromBeyondTheBoardGetsASnapshotOnceTheBoardHasComeSoFar`.

## Cost

A backup and a restore each take a request for 512 names, and each name uses a group number. The manifest, the directory and the wire have [new fields](../../docs/formats.md). A watcher that is ahead of its replica costs a barrier.

## What is left

The case that showed the bug remains, if the new board has reached the old client's `seq` by the time that the client returns. `NamesAfterARestoreTest.aBoardThatIsNewerThanTheBackupDoesNotUseItsNumbersAgain` is expected to fail.

No fix is possible within the API. Take two old clusters with the same backup, of which only one later had the board. The restored cluster is the same for both, so it must accept the `PUT` and start at 0, and a call's version must be the `seq` that wrote it.
The old client's watch or edit is then, byte for byte, one that a new client may send and that must be served. Starting every new board of a restored cluster at the restore's `seq` would end the bug, but the API says that a board starts at 0.

Nothing else in a request tells the two clients apart. Both may use one token, since the secret outlives the restore. A `client` is random, and reads do not carry it, so the server cannot know who has read the new board.
To send every resuming watcher of such a board a snapshot would break the promise that a watch resumes wherever history reaches, and would not stop the `ifVersion`.

A new field, with which a request names the cluster that its numbers came from, would help only the clients that send it, and the contract must serve those that do not. It was not built.
Tessera's own libraries already end a watch that meets the 404 between the restore and the `PUT`. The TypeScript client also compares its hash after every edit, and fetches a snapshot if it differs.

A resend whose `at` is older than the restore could be told apart, during the five minutes before it expires anyway. That is not done: it would compare the clocks of two clusters, and after a restore on a clock that was ahead it would refuse every edit of a new board.

## The attempt to break it

On real servers, 514 deleted names stayed retired through two generations of backup and restore, and the backups of older builds were restored. Watchers that were rightly ahead of a cut-off replica got the next edit.
