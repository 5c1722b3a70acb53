# A restart during the import of an old log erased history

## How it showed

After a second restart, seven edits of two boards were answered with 410 through every server.

Found by an independent test of upgrades, on real servers.

## Cause

The second import declared gone whatever it did not find in the old log, even if the archive had it. A failed read had the same effect.

## Fix

The import waits for the first survey, and takes only what is in no pack. What the log lacks is missing, and is asked of the peers. What it has but cannot read is tried again for ten minutes.

## Cost

After those ten minutes the old log is freed all the same, since it could otherwise never shrink. A peer's snapshot also ends an import. Both rely on a peer for the rest, and `Format7HistoryTest` shows both as expected failures.

## Test

`Format7HistoryTest.anImportThatARestartInterruptsKeepsWhatItHasArchived` and `anImportReadsAgainWhatItCouldNotRead`.
