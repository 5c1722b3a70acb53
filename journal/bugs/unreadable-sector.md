# One unreadable sector kept a server from starting

The marks have since [moved into the segments](../experiments/one-sync.md), and a failed read [no longer suffices](../decisions/failed-reads.md) to call a sector bad.

## How it showed

After a power loss, the sector after the last batch gave `Input/output error` on all three servers. None of them started, although that sector held nothing.

Found by the review of `c04ea8f6`.

## Cause

Recovery reads whole segments, and gave up at the first error. So did `salvage` and `verify`.

## Fix

`SectorReader` goes on sector by sector, returns zeros for the bad ones, and names them. Within the log they are damage like any other.
At its end, one such sector is a torn write, and is overwritten with zeros. More than one could hide a confirmed batch and the batch that proves it synced, and so could
one that follows a bad batch. Every ledger then counts as damaged, and the log goes on in a later segment, with serial numbers that no hidden batch can have.
`PageCacheRepair` leaves such sectors alone, and no longer rewrites the good ones after them.

That left a wait. If a torn write leaves its first sector and another one unreadable, the segments hold exactly what they would if a confirmed batch and its seal had gone bad, so on a majority the board waited for `accept-loss`.
Each batch is therefore synced together with a mark in another file, which holds its serial number (`WriteMarks`). The marks take turns in two sectors, so a power loss destroys at most one.
If they show that only one batch was begun after the last readable one, the end is torn, however many sectors are bad. If they show two, it is damage, also if the sectors are readable and hold zeros or garbage,
which used to pass for a torn write. Without marks, as in an older folder, the rule above holds.

## Test

`SectorReaderTest`, `PageCacheRepairTest.aSectorThatCouldNotBeReadIsNotOverwrittenWithZeros`, the tests of unreadable and wiped sectors in `LogRecoveryTest`, those of marks in `FileDiskTest`,
and `RestartTest.aBoardGoesOnAfterAPowerLossThatLeavesTheNextWriteOfEveryReplicaUnreadable`.

## Cost

Speed: each batch takes a second write and sync, of one sector, which runs on another thread at the same time. That doubles the number of syncs; its effect alone has not been measured, but [that of all the fixes](../runs/earlier-measurements.md#what-the-bug-fixes-cost) has.
Format: a data folder has the file `log.marks`. Availability: a folder that was copied file by file from a running server may now count as damaged, where it used to count as old.

## The attempt to break it

Several bad sectors marked every ledger as damaged even if the place where the next batch must begin was readable and blank, so that nothing after it can have been synced.
That is now a torn write (`LogRecoveryTest.unreadableSectorsOfAWriteWhoseFirstSectorIsBlankAreATornWrite`). The audit log had [a sibling](unreadable-audit-journal.md).

The marks were tried on three real servers, which were all killed under load. On all three at once they were then removed, emptied, cut short, overwritten with garbage, replaced by older ones or by another folder's, or had their newer slot destroyed.
The last batch was also blanked, with and without its mark. No log counted as damaged, the board went on by itself, and every confirmed edit was there.
A folder that was copied file by file under load counted as damaged, as said above. `verify` reported that, and its server was mended from its peers.

## What is left

A last batch that was synced, and that goes bad in a crash before the log is sealed 100 ms later, leaves the same disk as a torn write, as with a flipped bit. That disk counts as an old one.
