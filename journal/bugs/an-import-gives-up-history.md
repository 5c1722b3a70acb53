# An import dropped the history that it had not yet imported

## How it showed

After an upgrade from format 10 or earlier, a replica lost its old history if it took a peer's snapshot, could not read its log for ten minutes, or was set aside after an accepted loss.

Found by reading the archive's code, after its earlier fixes.

## Cause

The import reads messages from before the group's checkpoint. A snapshot and a set-aside copy both drop those, and the import gave up after 120 failed passes. Each relied on peers that nobody had asked.

## Fix

While `Application.needsLoggedMessages` is true, a replica waits before a snapshot, and stays frozen instead of being set aside. An import never gives up. After one failed pass it also asks the peers, and reads of those edits are refused instead of being answered as lacking. An adoption waits for it too.

## Cost

A replica that needs a snapshot rejoins only after its import, and `status` shows it as `short_of_memory` meanwhile. If an edit stays unreadable and no peer supplies it, the log does not shrink until that edit expires or the disk is replaced.

## Test

`Format7HistoryTest.aPeersSnapshotDoesNotEndAnImport`, `anImportOutlastsAnHourOfReadErrors` and `whatStaysUnreadableIsNotDeniedAndIsTakenFromAPeer`. `HistoryHandoverTest`, `KeptCopyTest` and `ReturningServerTest` each have one for a wait.
