# Behind large idle boards the log grew to several times its documented size

## How it showed

With 240 MiB of large boards and 20 MB/s of other edits, a data folder passed 1,700 MiB, where 960 should do.

Found by the review of `c04ea8f6`.

## Cause

A large checkpoint wrote 64 KiB for each sync, while edits added up to 1 MiB, and the log could free nothing until that checkpoint was complete.

## Fix

A piece is eight times as large as the records that the server has logged since the piece before, between 64 KiB and 4 MiB.
With four times, the test's log still reached up to 4.2 times its board, on six seeds of 32. It now stays under 3.95 on 110 seeds.

## Test

`LargeCheckpointTest.theLogKeepsItsSizeAlthoughEachSyncHasManyEdits`.

## Cost

Speed: while a large checkpoint is written under heavy load, turns and syncs are longer. That was not measured. Under a light load nothing changes.
