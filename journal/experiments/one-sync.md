# One sync for each batch

**Decision:** A batch's mark lies in a trailer of its own segment, so one sync covers both. The check after a sync reads the file, and no longer asks for its attributes.
**Commits:** `3786c898` and `9d834f95`. **Status:** the second sync [is back](../bugs/lost-end-of-a-segment-unseen.md). The rest holds.

## The problem

A trace at 30,000 edits/s put half of a median edit's wait in the log. Since [the marks](../bugs/unreadable-sector.md), each batch synced two files on two threads.
The least that a batch can cost is two waits for the device: one for its sectors, and one for the flush.

## The options

A small C program wrote 3,000 bytes every 0.5 ms to ext4 without a journal, on a shared virtual disk. These are medians in µs of two runs of 400 writes for each writer.

| | one writer | nine writers |
| --- | --- | --- |
| no mark, which is the limit | 171 · 146 | 346 · 482 |
| the mark in the same file | 182 · 150 | 467 · 653 |
| **that, and an unsynced copy in `log.marks`** | 167 · 163 | 481 · 510 |
| the mark in the same file, and `stat` after the sync | 227 · 216 | 575 · 722 |
| direct writes of batch and mark | 188 | 655 |

**We had believed that [the check for emptied files](../bugs/emptied-log-files.md) cost 1 µs.** The call does. But once a file's times have been asked for, a recent Linux stamps its next write finely, and here that write's sync
then wrote the inode too. A sync slept 3.0 to 3.1 times with `stat`, and 2.1 to 2.2 times when the file was instead opened by its path and read. That read shows as well that the next start would find the batch.

## What protects the marks now

- A new segment is made with two valid marks that name no batch. Without them, a torn first write could not be told from two lost batches.
- A file that is blanked or replaced takes its marks with it. So every mark is still written to `log.marks`, which is synced within 200 ms, and with each segment's second batch.
- A segment of an older format has no trailer, and goes on with two syncs until it is full.

`WriteMarksTest` damages the last one or two batches at every position, in both kinds of segment.
One case is weaker than before. If the power fails **and** the newest segment is then replaced by an older copy, or blanked from some point to its end, the loss of its last 200 ms can go unseen. That disk counts as an old one.

## The log's rest

In the commit "log: try eight kinds of rest in running servers", nine servers on 32 cores switched their rest every second, at 28,500 edits/s. Each cell is the mean p50 in ms of four or five seconds of one run.

| rest | 2 ms | 1 ms | 0.5 ms | 0.25 ms | none | 1 ms, and a sync ends a paced sleep |
| --- | --- | --- | --- | --- | --- | --- |
| own cores | 3.1 | 2.4 | **2.2** | 2.2 | 2.2 | 2.4 |
| unpinned | 7.2 | 6.5 | 6.8 | 6.8 | 6.8 | 6.1 |

So 0.5 ms stays for a thread with its own core. Ending the sleep gained less than the seconds varied, and was left out. The writer is still woken for each batch, which takes about 2% of the protocol thread;
a polling writer would need a core. `9d834f95` was not timed against its predecessors on servers.

Sizing the reserve visited every ledger at each new segment, which held up a turn for 5 ms with 6,000 boards. `MoveSurvey` now does that in steps.
