# A backup could miss a renamed kept copy, or save one that cannot be restored

## How it showed

A frozen replica that first appeared in a backup's second list, and was then set aside, was left out without a word. And a kept copy of a user's app was saved as its JSON, even if the app could not restore that.

Both were leads of independent testers, from reading the code.

## Cause

The backup took the old name's 404 for a deletion, and listed nothing again. It read a kept copy as a client does.

## Fix

A kept copy that vanishes at that point repeats the round. The copy's server makes the same test as a board's (`BackupReader`), and sends the replay log if the JSON fails it.

## Cost

One more replay of such a copy for each backup.

## Test

`KeptCopySafetyTest.aCopyThatIsRenamedDuringABackupIsInIt` and `CopyReplayTest`.

## What is left

A board that has lost its name is still saved untested. A kept copy whose app cannot write its state cannot be read at all.

Another lead was that a dead server of three cannot be removed if it has a kept copy. By the code, the copy plays no part: no server of three can be removed before a fourth has joined. [Its duplicates](kept-copy-on-one-disk.md) now serve backups and deletions meanwhile.
