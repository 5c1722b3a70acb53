# Servers confirmed edits into files that a clean-up job had emptied

The check after a sync cost more than is said here, and [has been changed](../experiments/one-sync.md).

## How it showed

A job emptied every `*.log` file in place, on all servers. Edits were still confirmed a minute later, nothing was logged, and a restart of all servers lost everything.
If the job deleted the files instead, [every server stopped](folder-replaced-under-a-server.md), which lost everything at once.

## Cause

The check compared only each file's inode. And its only remedy was to stop, which is right for one server, but closes the last descriptors and frees the last copies in memory if it happens on all.

## Options for noticing

- **Compare the size too.** That misses `cp old/* data/`, which keeps both the inode and the size.
- **Compare the time of modification.** Our own write sets it, so a change during a write is missed, and a `touch` would count as a loss.
- **Reread the segments in the background.** That finds any damage, but a pass over 4 GiB takes minutes at a polite rate.
- **Compare the size, and 64 bytes of the latest write.** This was chosen. No earlier copy and no truncation has those bytes, and they are in the page cache. A write checks its own sample and the one before it, after its sync.

## Options for the remedy

- **Stop.** See above.
- **Rename the segments, so that `*.log` misses them.** That stops one pattern, but not `find -mtime`, `rm *` or a restored copy. Every tool that operators have pointed at these files would break, and old folders would need both names. The names stay.
- **Start a new log in place.** Every owner of a ledger would have to be rebuilt, which is a restart without the disk.
- **Make the loss look like ordinary damage, and write new bases after it.** This was chosen, because recovery already lets a later base make a ledger whole, and no format changes.

## Fix

`SegmentFiles.mend` puts a new file in the place of each unsound one, with whatever its descriptor still has. A deleted or replaced file loses nothing that way, and a deleted folder is made again. A file that has taken a segment's name is renamed and kept.
A folder that was moved or mounted over still stops the server, since its files are safe where they are.

If bytes are gone, `LedgerRewriter` asks each ledger that began at or before that segment for a new base, and withholds every sync until all are on disk. Peers see a stalled disk meanwhile, and SIGTERM waits.
If a ledger is not in memory (spilled entries, or a diverged state), the server saves the others and stops after 10 s, and its restart treats that ledger as damaged.

## What failed

- The ordinary request for a checkpoint cannot be used. An unconfirmed state needs a hash comparison, and a large one is paced by syncs, so both would wait for the syncs that wait for them. The state is written unconfirmed and in one turn.
  That is the one exception to the rule that only confirmed states are written. It does harm only if the memory is corrupt at the same moment.
- The first version took a follower's snapshot without applying its deferred edits, and so saved an old state under the new position. The simulator's check of promise 2 caught that in five scenarios. The ordinary checkpoint is safe from it only because it waits for a confirmation.

## Cost

Each sync is followed by one `fstat` and two small reads more than before. These are medians of one write of 600 bytes with its sync and its check, in three alternate runs on a busy machine:

| | before | after |
| --- | --- | --- |
| tmpfs, which shows the check alone | 5.4, 5.2, 4.4 µs | 6.9, 5.6, 5.6 µs |
| ext4 | 272, 253, 286 µs | 297, 234, 280 µs |

All files are now checked five times a second, and not twice.

## Test

`DestroyedFilesTest`, `LedgerRewriterTest`, `DestroyedLogTest` in the simulator, and `CleanUpJobTest` on real servers.

Three real servers with 41 boards also ran under about 450 edits of 20 KB a second, while ten jobs emptied, halved, rotated, deleted or overwrote their files or folders. All were killed 4 s after each job.
None of 28,679 confirmed edits was lost. The longest pause in confirmations was 0.16 s after a truncation, and 0.69 s after a deletion, which copies the whole log.

## What is left

- No edit is confirmed into a damaged file. But if only an *older* segment is damaged, edits that depend on it are confirmed for up to 0.2 s more. They are saved with the rest.
- From the damage until the end of the repair, the data is only in memory. It is lost if a majority of a board's servers crash in that time.
- History and set-aside copies are not in memory, and are lost with the bytes that held them. So are the audit journals, which are not watched.
- Bytes that are overwritten in the middle of a file are corruption, and are found when they are read.
- The random simulator does not draw this fault.
