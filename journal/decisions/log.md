# One log for all groups: torn writes, corruption and reclaiming space

**Decision:** All of a server's groups share one log, with one write in flight at a time. Each batch lists the owners of
the previous batch's records, so recovery can tell a torn write from corruption and knows which groups were damaged.
**Commit:** `ce07896`. **Status:** partly superseded by [torn-sectors](torn-sectors.md): batches now begin on sector
boundaries. [resting-log](resting-log.md) added a short pause between a busy log's syncs.

## The problem

Up to 10,000 groups share one log so that they can share one sync. A group's records in that log are called a *ledger*.
Sharing has a price. One corrupted bit must not cost a server all of its replicas, yet the bytes that say which ledger a
record belongs to can be corrupted too. And a damaged record must never look like one that was never written, because a
replica that has silently forgotten an acknowledged edit could help a view change to drop it.

## What we chose

**One write in flight.** Any batch on disk then proves that the one before it was synced. A bad
batch with a successor is damage; one without is a torn tail. Rot in the very last batch would pass
for a torn tail, so a log that has been idle for 100 ms writes an empty batch to seal it.

**Each batch carries the manifest of the one before**: the owner and length of every frame. Three
other ways were weighed on paper, and none was built:

| way | what one bad bit costs |
| --- | --- |
| one checksum for the batch | every ledger, since nothing in the batch can be trusted |
| a counter in each ledger's records | one ledger, but silently if that was its last record |
| a directory in the batch itself | one ledger, or all of them if the bit is in the directory |
| the manifest in the next batch | one ledger, or none if the bit is in a header or a manifest |

When two neighbouring batches are bad, or a file is missing, every ledger counts as damaged unless
it has a later base.

**A checkpoint rewrites the state too**, and so does a ledger's first change. Such a *base* is
complete in itself. That one rule decides what pins a segment, which damage is superseded, and
whether a ledger whose beginning was reclaimed is whole.

**A damaged ledger is not copied.** Recovery freezes it before the flaw, and logs 24 bytes that name
the last change kept. Later recoveries thaw it there if they arrive with the same contents. Copying
would have needed memory and disk for all live data, just when the disk is in trouble.

**Frames get their final position when they are appended**, so an append is one copy and one
checksum, and the index is one `long` a record.

**Each header names the oldest segment still needed**, not the oldest that exists. With the latter,
a deletion would have to be announced first, and a log that had used up its reserve could never
free anything.

**Ledgers are moved only while the log is over twice the size of all bases.** Otherwise live data
beyond the budget would be rewritten for ever.

**Segments are filled with zeros**, so that `fdatasync` changes no metadata. That doubles the bytes
written.
[One noisy run](resting-log.md) has since tried segments that are not filled; reused files have not been measured.

## What the tests found

`LogModelTest` passed 2,000 seeds at first. Further seeds found two faults in recovery, each now a
named scenario:

- A torn batch with a sound header and a torn manifest stayed on disk, and later recoveries asked it
  about its predecessor although its replacement knew better. One bad bit then damaged three
  ledgers. A batch whose serial is used again is now passed over.
- Several batches lost at the very head of the log went unnoticed, as no earlier serial showed the
  gap. The manifest now says where its batch began.

The model was wrong twice itself. It forgot old records of a damaged ledger, which can rightly turn
up again once the flaw's segment is reclaimed; and it kept the mark of damage on a ledger that had
vanished. For one of those failures we first blamed a bit that was flipped twice; printing the flips
showed three different bytes. After that 40,000 seeds passed, with 400,000 torn tails, 360,000
damaged ledgers and 1.3 million reclaimed segments between them.

Of ten planted bugs, five survived the first tests. Each of those five got a scenario of its own.

## Figures

Real files on ext4, 10,000 ledgers chosen uniformly, 200-byte records, from a throwaway driver on a
32-core machine that other work kept fully busy. They are rough.

| | |
| --- | --- |
| 200,000 appends/s, while reclaiming | wait for the sync: 1.0 ms median, 10.7 ms at p99 |
| as fast as possible | 930,000 to 960,000 appends/s; 0.9 µs an append |
| recovery of 2 GiB, 9.2 to 9.5 million records | 7 to 14 s; about 100 MiB of heap afterwards |

Recovery is bound by work per record: `cat` reads the same files in 0.9 s. We guessed at garbage
collection and at page-table misses, but neither another collector nor huge pages helped. It reads
all history to index it, so its time grows with the budget.

## Limits

- A missing file is known only by a later one, so the newest segment stays empty. Only a full disk writes to it.
  If that file is then lost, the disk counts as an old one.
- Rot in a last batch that was never sealed is lost silently. That disk counts as an old one.
- If all of a ledger's frames and the manifests that name them are lost, it looks new. The group
  layer treats an empty replica as it does a damaged one.
- Batches were at first not aligned to sectors, so a torn write could destroy the batch before it.
  [They are now](torn-sectors.md).
