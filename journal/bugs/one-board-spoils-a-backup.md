# One board of a user's app made a whole backup useless

## How it showed

An app's `restore` rejected a state that its `apply` could reach. After one such edit, `backup` exited with 0 and replaced the last good file, and `restore` then restored no board at all.
With `--app`, or if the app's `toJson` threw, no backup of any board could be made while that state lasted.

Found by a tester of the clients, on real servers.

## Cause

The servers survive such a state, because they keep an earlier, tested state and the edits since (`ReplayLog`). A backup took the JSON of the present state instead, and nothing tested it unless the command had the jar.

There was a second way to the same end. Rolling a copy forward applied each edit as if it were new. That log has another base than the servers', so it could be due for a new base
at a state that cannot be one, and then rejected an edit that the board had confirmed.

## Fix

- The server restores the JSON as a test before it answers a backup. If that fails, it tests the replay log and sends that. If both fail, so does the backup, and the old file stays. `salvage --out` does the same.
- Rolling forward never rejects an edit for want of a new base. It keeps the longer log, as the servers do for a held part.
- `restore --without BOARD` restores the other boards of a file that already has such a board. It is never done unasked, since it drops one side of that board's moves. The restore's id includes a checksum of the names, so that a restore of other boards does not continue it (`RestoreCommandTest`).

For a deterministic app, the copy therefore restores because it has been restored once, and each later edit applies because it has been applied to the same state.

## Test

`UsersAppBackupTest`.

## Cost

A backup costs a server one more `toJson` and `restore` for each board of a user's app. Disk format 10 and wire 7 allow the replay log in place of the JSON. The backup of a sound board is as it was.

## What is left

A board that is stuck, that is too large, or whose app is not deterministic still fails the whole backup, with a message that names it. There is no partial backup.

## The attempt to break it

The test of a board that was large for its heap [ran its servers out of memory](second-state-outgrows-the-heap.md). Such a board is now saved as its replay log.
