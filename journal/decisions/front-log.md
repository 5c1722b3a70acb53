# One durable write for a whole server

**Decision:** A busy lane hands each turn's changes to a front log that all lanes of its server share, and syncs its own
segments only every 100 ms. **Status:** holds from format 13 on.

## The problem

A trace of nine two-lane servers at 30,000 edits/s showed that the log took over half of a median edit. Each of the 18 logs made
two syncs for a batch, one for the segment and one for `log.marks`. A C program that did nothing else needed this long from a
byte's arrival to its sync:

| pattern | 9 writers | 18 writers |
| --- | ---: | ---: |
| two syncs, as the log did | 1.16 ms | 1.9 to 2.1 ms |
| batch and mark under one flush | 0.73 | 1.1 |
| one write, with `fdatasync` | 0.68 | 0.98 |
| one direct write | 0.65 | 0.85 |

On 800 one-core servers, the log's two threads took 8 of a server's 30% of a core, and made 420 batches a second for 188 edits.

## The options

Throwaway prototypes, without recovery, gave these medians at 30,000 edits/s with unpaced lanes.

| option | p50 | why not |
| --- | ---: | --- |
| as it was | 4.8 to 5.0 ms | |
| one flush for a batch and its mark | 4.3 | It relies on a flush emptying the whole device's cache, and still has a write for each lane. |
| each lane's log is one self-marking write | 2.4 to 2.6 | It needs a ring and a replay too, since a mark must lie in another file. A second lane still costs a sync. |
| **one front log for the server** | 1.9 | |

The first table also shows that a direct write saves only 0.03 ms for nine writers. So the front log can do without special IO, and its
two files are the two segments of an ordinary `FileDisk`. That gave it every guard of the log's files for nothing: second names,
`FileGuard`, the check after each sync, the wait for room, the verdict on bad sectors, a boot mark, and the simulated disk's faults.

## The design

- **It holds pieces of ordinary batches.** Each piece comes with the header that its batch would have if it ended there. A start
  puts them together, and queues the result as batches that wait for their write. So positions never change, and `salvage` and
  `verify`, which write nothing, see the same log. Replaying changes instead would have broken the frames that refer to positions.
- **A batch names a write of the front log,** and a start must find every write from there on. The writes take turns in two files,
  so a blank, missing or older file leaves a gap, which is damage. A log whose last batch names none needs no front log.
- **Two batches make a rule hold.** A damaged last batch looks like a torn one, and recovery then goes by the one before. With one
  naming batch, a flipped bit would hide all that the front log has after it. With one seal, a flipped bit in the seal of an idle
  lane would send recovery to writes that were overwritten long ago, and damage every group.
- **A quiet log never uses it.** Only the fourth batch without a seal names a write. A single edit costs what it did.
- **No log waits for it.** If it is full, stalled for 100 ms, destroyed, or has no room for its files, a lane syncs its own batch.
- **The boot mark makes a copy old, and not damaged,** as the lanes' marks do.
- **An image that ends with a lost write includes the front log,** which then stays closed until the image is gone. Keeping its files
  aside would have needed another kind of image. That server is as slow as before, and has a bad disk anyway.

## Who writes it

The first version had only a writer thread, on the guess that the kernel's own workers would wait for a core just as long. That
was wrong. Switches in nine running servers gave these windows of 4 s, as p50/p99 in ms, in the two runs that had a calm host.

| | 30,000/s | 75,000/s |
| --- | --- | --- |
| no front log | 5.4/20 | 17/64 |
| a writer thread | 3.0/14 | 11/61 · 21/130 |
| unpaced lanes, and no front log | 4.7/17 | |
| unpaced lanes, and a writer thread | 2.5/18 | 7.8/85 |
| that, with a short time slice; with a high priority | 2.6/43; not run | 20/76; 5.8/105 |
| that, with direct writes | 2.35/17 | 4.1/37, with a short slice |
| **unpaced lanes submit the write and poll** | 2.04/11 | 3.3/34 |

Four more runs had a starved host. Polling was the best there too at 75,000/s (3.8/25 and 6.0/47), and unpaced lanes twice fell
seconds behind at 30,000/s, once while they polled.

**This was [taken out again](../experiments/writer-beside-the-lanes.md),** for the two faults at the end of this paragraph.
Lanes with cores of their own used `io_submit` (`PolledWriter`), on Java 22, x86-64, and ext4 or XFS. All others keep the thread.
A polled write is followed by a check of the file's inode and size, and anything unusual is repeated by the thread. It does not
notice a file that is overwritten in place, which a start would then find as a gap. `io_submit` blocks on a frozen file system,
and peers then see a paused lane.

## The gain

Three alternating runs of `bench/curve` with nine pinned servers on 32 cores, of one commit with and without the front log.
The host withheld more time from the runs without it, so the second pair is the fairest.

| | without, p50/p99 in ms | with | CPU an edit, without | with |
| --- | --- | --- | --- | --- |
| 30,000/s | 7.9/55 · 6.8/58 · 10.2/54 | 2.08/16 · 1.94/12 · 1.97/11 | 537 to 582 µs | 738 to 757 |
| 75,000/s | 44/348 · 19/182 · 24/175 | 5.3/41 · 5.3/69 · 5.7/56 | 182 to 251 | 280 to 318 |

The CPU includes the lanes' polling, which now goes on while a write is under way. The highest rate was not measured.
Three one-core servers on a busy machine lost nothing: 2,648 and 2,935 µs an edit against 2,771 and 2,906 at 560 edits/s, and
654 and 658 against 653 and 641 at 3,000.

## Testing it

Random seeds have a front log in 23 of 29 cases. Seven planted bugs, named `front-*`, are all caught.
Three servers on ext4 loop devices were shut down together without a flush eleven times, under the torture's load, with the thread
and with polling. No confirmed edit was lost, and no start found damage. That drops the page cache, but not a device's own cache.

Two faults were found late. A job that emptied only a lane's segments went unnoticed for up to 100 ms of confirmations, so that
segment is now checked after each front write. And a replay cannot move a batch to fit a write unit that has grown since the crash, so a torn
write could destroy the batches before it. Such a batch is now written into a copy of its segment, which then takes the segment's name.

## What it costs

- Damage to the last 200 ms of the front log after a crash counts for all groups of the busy lanes. A segment's manifest limits it to some.
  A write could list the ledgers of the one before it, but the last has no successor, and that is the one that a loss of power spoils. Its own list would need a second sector in the other file, and so a second sync.
- A batch of a busy log holds up to 100 ms of changes, so a bad sector that takes a manifest with it reaches more groups.
- A lane's folder that is put back alone from a busy moment now counts as damaged, where it passed for old.
- Each byte is written twice, but without most of the padding. The files take up to 16 MiB.
