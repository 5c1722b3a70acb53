# One unreadable sector kept a server from starting

## How it showed

After a power loss, the sector after the last batch gave `Input/output error` on all three servers. None of them started, although that sector held nothing.

## Cause

Recovery reads whole segments, and gave up at the first error. So did `salvage` and `verify`.

## Fix

`SectorReader` goes on sector by sector, returns zeros for the bad ones, and names them. Within the log they are damage like any other.
At its end, one such sector is a torn write, and is overwritten with zeros. More than one could hide a confirmed batch and the batch that proves it synced, and so could
one that follows a bad batch. Every ledger then counts as damaged, and the log goes on in a later segment, with serial numbers that no hidden batch can have.
`PageCacheRepair` leaves such sectors alone, and no longer rewrites the good ones after them.

## Test

`SectorReaderTest`, `PageCacheRepairTest.aSectorThatCouldNotBeReadIsNotOverwrittenWithZeros`, and the four tests of unreadable sectors in `LogRecoveryTest`.

## Cost

Availability: if one power loss leaves several unreadable sectors at the end of the log on a majority of a board's servers, the board waits for an operator.
A last batch that was synced, and whose only sector goes bad before the log is sealed 100 ms later, cannot be told from a torn write, as with a flipped bit.

## The attempt to break it

Several bad sectors marked every ledger as damaged even if the place where the next batch must begin was readable and blank, so that nothing after it can have been synced.
That is now a torn write (`LogRecoveryTest.unreadableSectorsOfAWriteWhoseFirstSectorIsBlankAreATornWrite`). The audit log had [a sibling](bug-unreadable-audit-journal.md).

## What is left

If a torn write leaves its first sector and another one unreadable, the disk holds exactly what it would if a confirmed batch and its seal had gone bad, so no recovery can tell the two apart.
Calling it torn would make that disk an old one, of which a board tolerates only one. So if this happens to a majority, the board waits
(`RestartTest.aBoardGoesOnAfterAPowerLossThatLeavesTheNextWriteOfEveryReplicaUnreadable`).
On three real servers with three such sectors each, `board accept-loss --lost s2,s3` brought back the directory and the board, with its edit.
A fix needs a second write, far from the first, in every sync. It has not been tried.
