# Torn writes that destroy their sectors

**Decision:** No write touches a 4 KiB sector that holds synced data: each batch begins in a fresh sector, and a restart no longer rewrites the newest segment. **Commit:** "log: never write to a sector that holds synced data". **Status:** still holds.

## The problem

A device writes whole sectors. The log began each batch right after the one before, so most writes also rewrote the
end of a batch that had been acknowledged. We had assumed that a power loss cannot alter bytes that are rewritten with
the same value, and the simulated disk shared that assumption. Not every device keeps it.

The simulated disk may now leave noise or zeros in every sector that a torn write touches. With that, the old log lost
confirmed edits. A small batch and its successor lie in one sector, both are destroyed, and recovery takes the debris for
a torn tail. It reports no damage, so the disk is silently an old one. One such disk is within the assumptions, but a power loss
of all replicas makes several at once. `RestartTest.anEditOutlivesAPowerLossThatTearsTheNextWriteOfEveryReplica` shows the loss.

Garbling alone failed none of 300 random seeds, because a crash seldom finds several disks in the middle of a write. The fault
`TORN_SECTORS` stalls all disks, sends edits, and then cuts all power. With it, 24 of 300 seeds fail on the old layout, which is now
the planted bug `unaligned-batches`: 21 break promise 2, and in 3 a server forgets a roster.

## The other files

| File | How it is written | Safe before? |
| --- | --- | --- |
| The newest segment, at each start | All of its data was written again in place, in case a failed sync had left pages in the cache that the device lacks. | **No.** A power loss during a start could destroy up to 16 MiB of synced data, and power often fails twice. |
| A new segment, `owner`, a backup | Under another name, synced, and then renamed. | Yes. |
| The identity, the directory's mirror, checkpoints | As records in the log. | As the log. |

`PageCacheRepair` now reads the newest segment past the page cache, and writes only the sectors that differ. Copying the segment and
renaming it would be simpler, but it needs room, and a server with a full disk must be able to start.

## The options

| Option | Verdict |
| --- | --- |
| Begin each batch in a fresh sector | Chosen. Recovery already skipped whatever lies between batches, so the format is unchanged. Old logs load, and go on in the next sector. |
| Write the last, partial sector to two places in turn | Not built. It keeps the log dense, but needs a new format, more writes, and new cases in recovery. |
| Call all debris at the tail damage | Not built. It makes the loss loud but does not prevent it, and an ordinary power loss would leave no replica intact. |

## What it costs

These are bytes counted on the simulated disk, for records of 100 to 300 bytes. The first column of bytes is also the space that the old layout took.

| Records in a batch | Bytes written per record | Log space per record | Ratio |
| --- | ---: | ---: | ---: |
| 1, and then the seal of an idle log | 365 | 8,192 | 22 |
| 1 | 291 | 4,096 | 14 |
| 4 | 247 | 1,024 | 4.1 |
| 16 | 230 | 273 | 1.19 |
| 64 | 229 | 256 | 1.12 |
| 256 | 228 | 238 | 1.05 |
| 4,000 | 227 | 228 | 1.002 |

Over 3,000 random seeds, whose loads are light, batches took 1.2 GB and padding 4.4 GB. `log_padding_bytes_total` counts it.

- **Writes.** The padding is not written, and a batch touches no more sectors than before. But segments are filled with zeros when they are
  made, and they are used up faster by the ratio above. So a lone batch costs the device about two sectors instead of one.
- **The budget** is unchanged, and holds less history on a quiet server: 4 GiB is at worst 520,000 lone records instead of 12 million.
- **The reserve** of a full disk, three segments, holds 12,288 batches. The half segment that is kept for view changes holds 2,048, and
  view changes of many boards share batches.
- **Reclaiming** moved two ledgers a step, and each step could be a batch. A segment full of small ledgers would then have needed more than the reserve
  to move, and a full disk would have stayed full (`ReclaimingTest.smallLedgersShareSectors…`). A step now moves a sector's worth at least, and a whole batch while the disk is full.
- **A slow creation.** Our first version stalled for good in 24 runs of three full-disk scenarios on 200 seeds. The log used up its reserve while the
  creation of a spare was under way, and learned only then that the disk was full, with nothing left for reclaiming. That race was there before, but
  padding uses the reserve faster. The log now has no room for edits while it is more than one segment into its reserve (`SegmentAllocator.isOutrun`).
  Edits were at first refused in that state, and [now wait](../experiments/waiting-for-a-spare.md).
- **A restart** reads at most the budget, as before, but a quiet server reaches that size sooner. Its time goes mostly to records, of which
  there are then fewer, and zeros are skipped many at a time. We have not timed it.

## Limits

- Batches are padded to the unit that the device reports, up to 64 KiB. A larger report used to count as 4 KiB, which turned an honest device into a lying one, so the server now refuses it. `--write-unit` declares up to 256 KiB, at which the smallest segment still holds sixteen batches. A device that hides its unit looks like an honest one until the power fails, and is an assumption.
- The audit log's files are copied between servers as bytes, so they cannot be padded. The rest of each write's first and last unit is synced to one more file first (`UnitCopy`). That doubles the syncs of an administrative action, and touches no edit.
- On a file system without direct reads, a start [copies the newest segment](../bugs/start-rewrites-synced-bytes.md). If it cannot, it warns, and leaves the segment alone.
- The simulator's logs with tiny segments have 32 sectors to a segment, which is 512 bytes for most. Its other logs have 4 KiB.
- The simulator flips only bits that were written. Otherwise most flips would fall in padding and test nothing.

## What a review found

It found no way to lose a confirmed edit within the limits above. This was by reading: no sync was made to fail on a real device.

- After a failed sync and a restart without a reboot, the direct read shows the sectors that the device lacks, and only those are written.
- That holds only if a direct read really bypasses the cache. Some file systems accept the flag and read from the cache all the same, as ext4 does
  with `data=journal`. The repair then writes nothing and gives no warning. If the cache later loses that batch, the next recovery reports damage,
  because the following batch vouches for it. On such a file system, reboot after a failed sync.
- A log from before this change is read as it is. If its last write had failed, the repair writes one shared sector, as the old release would have.
- The smaller simulated sectors are fair, because the disk tears by the same size that the log aligns to.
- Flipping only written bits left the padding untested. `LogRecoveryTest.aFlippedBitInThePaddingBetweenBatchesIsNoDamage` now covers it.
