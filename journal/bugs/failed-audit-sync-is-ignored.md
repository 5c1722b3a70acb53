# A server went on after a failed sync of its audit log

## How it showed

Promise P118 says that a server stops after a failed sync. If the file was an audit journal, the server wrote the record to its reserve instead, and went on with a disk that had failed. A failed sync of the file `owner` only gave a warning.

Found by the check of the promises.

## Cause

These files took every `IOException` for a full disk, which must not stop a server.

## Fix

They are now synced through `FileSync`, which stops the server with one line that names the file. A file that cannot be opened, read or extended is handled as before, so a server with a full disk still gives up a retired secret, records deletions, and restarts.

Some file systems report a lack of room only at the sync. That is a full disk and not a failed one, just as when the log allocates a segment. Nothing relies on such a sync: the bytes are written again from memory.

## Test

`ReplicatedAuditLogTest.aFailedSyncOfAJournalOrOfTheReserveStopsTheServer` and `aFullDiskStopsNoServerEvenIfOnlyTheSyncReportsIt`, and `SecretRotationFaultsTest.aFailedSyncOfTheOwnerFileStopsTheServer`.

## Cost

Availability: a server stops in one more case of a failing disk. No format changes.

## The attempt to break it

A tester injected failed syncs on real servers. An I/O error stopped the server, a lack of space or quota did not, and after the restarts every audit log had the records.
