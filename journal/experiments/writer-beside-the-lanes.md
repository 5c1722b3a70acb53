# Who writes the front log, and what the slowest edits wait for

**Decision:** Only the front log's own thread writes it. With `--cpus` that thread runs on the lanes' cores, and a lane with 2,000 inputs a second polls and yields while the other cores have time to spare. A busy log reserves its segments and does not fill them. **Status:** holds. The tail of unpinned servers is open.

## The problem

Pinned lanes [submitted the writes themselves](../decisions/front-log.md#who-writes-it). On a frozen file system `io_submit` blocked the lane, and [its clients waited 12 s](../runs/front-log-under-faults.md#a-frozen-file-system). Those writes also missed files that were overwritten in place.
We did not build `RWF_NOWAIT` or io_uring. As we know the kernel, `io_submit` waits for a thaw whatever its flags, io_uring avoids that only on recent kernels, and both may wait for the journal to update the file's time. Its workers never block the lane, but are one more thread.

## Nine pinned servers

Switches changed every 2 s in running servers on 32 cores (AMD EPYC), in random order. Each cell pools 8 s in the first series and 6 s in the second, as p50/p99 in ms without moves. One pause can decide such a p99, so trust the medians. The switches are in [this patch](patches/tail-switches.diff).

| first series, at `946b5ec5` | 30,000/s | a write there, ms | CPU an edit, µs | 75,000/s |
| --- | --- | ---: | ---: | --- |
| the lanes submit and poll | 1.88/6.1 | 0.42 | 713 | 5.0/35 |
| the thread | 2.80/8.5 | 0.73 | 589 | 5.9/18 |
| the thread, with direct writes | 2.61/9.7 | 0.64 | 604 | 5.5/16 |
| that, and lanes never poll | 2.85/7.5 | 0.68 | 555 | 6.3/61 |
| direct, and no pacing | 2.59/6.5 | 0.65 | 562 | 5.8/25 |
| direct, and no rest between writes | 2.55/6.9 | 0.63 | 585 | 5.4/16 |
| direct, and no zeros in new segments | 2.47/6.9 | 0.62 | 607 | 5.5/87 |
| direct, and zeros and the archive in paced steps of 64 KiB | 2.72/6.8 | 0.72 | 585 | 6.3/26 |
| direct, and a hedge of 2 ms | 2.65/6.9 | 0.66 | 619 | 5.5/22 |

| second series, without zeros | 30,000/s | a write there, ms | CPU an edit, µs | 75,000/s |
| --- | --- | ---: | ---: | --- |
| the thread | 2.51/8.7 | 0.65 | 616 | 6.8/26 |
| lanes spin | 3.2/11 | 0.65 | 775 | 7.7/35 |
| lanes spin and yield | 2.29/8.3 | 0.59 | 746 | 6.4/28 |
| that, with the writer on the first lane's core | 2.35/42 | 0.66 | 728 | 4.6/17 |
| the same, with direct writes | 2.35/9.0 | 0.61 | 743 | 5.2/29 |
| **lanes yield, and the writer has both their cores** | **2.13/11** | 0.58 | 740 | **4.7/19** |
| the archive and the compiler only on the shared cores | 2.81/9.3 | 0.69 | 597 | 6.4/24 |
| the gateways and logs too | 2.83/10 | 0.69 | 596 | 8.7/85 |

In these rows the lanes polled until the shared cores were 85% busy. We kept the limit of 75%, so that nothing new polls near saturation.
The only run of the final code had a host that withheld 450 s, so its waits say nothing. Without and with polling, an edit took 526 and 700 µs at 30,000/s, 274 and 279 at 75,000, and 199 and 196 at 110,000.
**The thread does not win all of the difference back,** and polling still raises the CPU at low rates. In `stalled-disk`, three pinned servers at 1,000 edits/s now have a longest wait of 0.42 s. Direct writes gained too little to give up the check of a file's content.

## What the slowest edits wait for

- **Not the collector.** Pinned servers were paused for 0.15% of the time at 30,000/s, and for 0.35% at 75,000. Edits over 12 ms were 0.12% at 30,000/s. The p99 lies among those of 4 to 12 ms, which waited a little longer in every stage: 1.8 ms for the disk, 1.6 for another member and 1.1 for the gateway.
- **Zeros** were 96 of the 458 MB that nine servers wrote in a second at 75,000/s. They hardly show here, but decide the peak. `fallocate` now replaces them while a log is behind the front log, on Java 22 or later. Three servers on a journalled ext4 were shut down four times without a flush, with up to 15 of 16 segments made that way, and lost nothing.
- **A file's time costs a third request.** On ext4 without a journal, a sync also writes the inode whenever the clock has ticked. A program cannot turn that off.
- **The front log's lock,** on crowded cores. A lane woke the writer while it held the lock, and lost its core. That call was in an eighth to a quarter of the samples of long turns, so the writer is now woken afterwards. The gain was not measured by itself.

## Unpinned servers: not solved

They had 3.3/32 and 3.5/26 at 30,000/s, and 18/159 at 75,000. At 30,000/s their lanes spent 2.3% of the time in turns of over 4 ms that really computed, against 0.03% for pinned ones. The samples of those turns show ordinary work, spread over many methods.

| guess | what spoke against it |
| --- | --- |
| fresh pages | Those turns had no faults, and three servers with a touched heap had as many. |
| small pages and large cards | Three servers with huge pages and cards of 128 bytes had a third fewer, and no more. |
| waiting for a core | That was a twentieth of those turns. Priorities changed nothing. |
| G1's refinement on the lanes | It took at most 13 ms between two collections, on another machine. |
| pacing that ignores the other servers | Pacing by the whole machine's load changed nothing. |

In a later run those turns came in spells of up to 90 ms, and 14% of their samples were in `Archive.noteAges`, which the archive's upkeep calls on the lane. That is the next suspect.

Sending on the lane, and never on the helper thread, lowered the median on a full machine in three series (11 against 20, 7.8 against 8.9, and 33 against 60 ms on a starved host). It was not tried with spare cores, so it is not adopted.

## One-core servers

Nine had 1.95/9.5 at 3,000/s and 6.5/15 at 12,000. Priorities gave 2.18/9.8 and 6.7/15, direct writes 1.96/9.9 and 6.5/18, both 1.95/6.5 and 6.5/14, and no rest 1.87/8.8 and 6.8/20. On a busy machine priorities added 0.1 to 0.4 ms to the median, and took 1 to 4 from the p99. Nothing was changed.
