# One bad sector condemned much that could be read

## How it showed

After a loss of power, each disk had one unreadable sector, in an unfinished write. The servers reported up to 256. `give-up-last-write` did not end the wait, and `accept-loss` lost 22 confirmed edits that every disk could read.

Found by an independent test of the log on real servers. It also saw the second cause below, and a random seed showed the third.

## Causes

1. The page cache reads large folios, and one bad sector fails its whole folio at every try.
2. Any bad sector in the front log's 16 MiB damaged every busy lane, even far from the writes that were needed.
3. An unreadable last batch of a segment was lost, even if the front log had all of it.

## Fix

1. `SectorReader` repeats a failed read past the cache, sector by sector, and uses those bytes. Images, `verify` and `salvage` read through it too.
2. `FrontReplay` counts a bad sector only if a needed write is missing, or if one of the next two writes may lie there. If the boot mark names the last write that was found, no later one was acknowledged.
3. Such a batch is replayed like a torn one.

## Test

`SectorReaderTest.onlyTheUnreadableSectorIsLost`, and in `FrontDamageTest` `aBadSectorCondemnsNothingUnlessAWriteThatIsNeededMayLieThere` and `anUnreadableTornBatchIsNoDamageIfTheFrontLogHasAllOfIt`.
