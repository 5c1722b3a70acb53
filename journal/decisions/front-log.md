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

The first table also shows that a direct write saves only 0.03 ms for nine writers. So the front log needs no special IO, and its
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

## What it costs

- Damage to the last 200 ms of the front log after a crash counts for all groups of the busy lanes. A segment's manifest limits it to some.
- A batch of a busy log holds up to 100 ms of changes, so a bad sector that takes a manifest with it reaches more groups.
- A lane's folder that is put back alone from a busy moment now counts as damaged, where it passed for old.
- Each byte is written twice, but without most of the padding. The files take up to 16 MiB.
