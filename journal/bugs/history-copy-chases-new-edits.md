# A copy of history could chase a busy board for ever

## How it showed

A replica went on copying its peers' history for as long as its board was edited, and meanwhile let no server leave the roster.

Found by a reviewer who read the code, and shown by a test.

## Cause

A replica notes that it wants all history before it logs a snapshot, and learns where that ends when it restores the snapshot. After a crash between the two, or damage to its ledgers, it may catch up without any snapshot. The copy then had no end.

## Fix

Such a copy ends at the edit that the board has reached when the copy begins (`CopiedHistory`).

## Test

`HistoryTest.aCopyWhoseSnapshotWasLostDoesNotChaseNewEdits`.

## Cost

None.

## The attempt to break it

Two wiped servers caught up, and served their history afterwards. The crash between the note and the snapshot was not staged on real servers.
