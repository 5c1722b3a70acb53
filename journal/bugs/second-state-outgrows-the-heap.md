# A backup, or an edit at the limit, ran the servers of a large board of a user's app out of memory

## How it showed

A board of a user's app had 21 MiB of JSON, on three servers with heaps of 256 MiB. A backup ended two of them with `OutOfMemoryError`. So did a client that went on growing the board, and other boards had no majority for long stretches before that. Nothing was lost.

Found by a tester who tried to break the fixes for [backups](one-board-spoils-a-backup.md) and [full heaps](grown-app-does-not-fit-its-restore.md) of users' apps, on real servers.

## Cause

One board could take eight ninths of the states' share of the heap, and nothing was reserved for a second copy of it. But a backup restored one as a test, beside two copies of the JSON. A new base and a rollback also built the next state while the last was still in the heap. A refused edit cost all that again each time that it was sent.

## Fix

- A state is discarded before its successor is built (`GuardedState.replaceState`). The replay log is replaced only once the successor exists, so a failure is rolled back as before.
- A board of a user's app grows only while it leaves as much free as it takes (`BoardAccount`). That leaves room for its JSON, and for what the app needs to write and parse it.
- A backup tests the JSON that it has already written, and only if four times the state's size is free (`BackupReader`). Otherwise it saves the replay log. That needs no test, since its base has been restored and each of its edits has been applied.
- An edit that was refused for its growth is refused again without a trial, until the board's `seq` changes.

None of this changes what a log replays to.

## Test

`UsersAppMemoryTest` (`aBoardLeavesAsMuchFreeAsItTakes`, `aBackupWithoutRoomBuildsNoSecondStateAndCanBeRestored`, `anEditThatWasRefusedForItsGrowthIsNotTriedAgainOnTheSameState`) and `GuardTest.aStateIsDiscardedBeforeItsSuccessorIsBuilt`.

## Cost

Availability: one board of a user's app can take a fifth of the heap, where it could take over a third. One that is larger after an upgrade can shrink, but needs a larger heap to grow or to take part in multi-board edits. The backup of a board that is large for its heap can be up to five times as long as its JSON. If that is over 48 MiB, the backup stalls one server while it restores the JSON and then replays the log.

## The attempt to break it

The tester's client was run again, up to the new limit of 12.7 MiB, and a backup was taken. No server ended. A board of 21.5 MiB was also made with larger heaps, and its servers were restarted with 256 MiB, as after an upgrade. It was backed up in 3 s while the other board confirmed every edit, and it could be shrunk. A board of about that size or more [now needs a larger heap for that](large-app-board-after-an-upgrade.md#cost).

Without room for the test, a state whose replay log was over 48 MiB was at first saved untested. Another tester showed on real servers that such a backup succeeded, and did not restore.
The state is now tested in place: it is discarded, the JSON is restored and discarded, and the state is rebuilt from its unchanged replay log, as at a restart (`GuardedState.toBackupInPlace`, `UsersAppMemoryTest.aStateWithALongLogOnANearlyFullHeapIsTestedInPlace`). The tester's backup now succeeds, and is restored on the same heaps.
Only for a board that is [too large even for that](large-app-board-after-an-upgrade.md) does the backup fail, say that the heap is too small, and leave the former file (`aBackupFailsIfItCanNeitherTestTheStateNorSaveTheLog`).

## What is left

Each new edit at the limit still occupies the board's servers for as long as saving and restoring the state takes. For that board of 21.5 MiB, on a busy machine, this was seconds, in which edits of the other board failed and had to be sent again.
`UsersAppMemoryTest.aSmallEditAtTheLimitDoesNotCostAsMuchAsTheWholeState` shows it, and is expected to fail. An app tells its size only through `toJson`, and can undo an edit only through `restore`, so the only cheaper rule is to refuse the edits that would shrink the board too.
