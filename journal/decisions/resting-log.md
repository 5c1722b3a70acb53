# Pausing between the syncs of a busy log

**Decision:** After a batch that many changes shared, the log waits up to 2 ms before its next sync. Back-to-back syncs
caused so many disk interrupts that the p99 latency was several times higher. **Commit:** `c131c81`. **Status:** still
holds.

**Problem.** At 50,000 edits/s on nine servers the median latency was 4 ms but the p99 was 130 to 250 ms, on a machine
that was half idle. Even the load generator, which touches no disk, sent its edits 50 to 90 ms late at p99.

**Wrong guesses.** The collector: Shenandoah, which stops for 0.3 ms, had the same tail. Full socket buffers:
the kernel counted no drop. Slow syncs: sampling the log's thread found none over 60 ms.

**How we knew.** With the data on a memory file system the p99 was 10.7 ms, so it was the disk all the same.
Sampling threads showed ours *running* for hundreds of milliseconds, most often on the core that takes
the disk's interrupts, and that core spent nearly all its time in them. Group commit starts a write as soon as the
last is done, so nine logs keep one virtual disk busy whatever the load: 20,000 requests a second.

All at 50,000 edits/s, on a 32-core virtual machine, with the parallel collector; one run of 20 s each:

| | quiet boards' p50, ms | p99 | p99.9 | syncs an edit | generator's lateness, p99 |
| --- | --- | --- | --- | --- | --- |
| as it was, twice | 3.9 · 3.7 | 132 · 83 | 255 · 178 | 0.16 · 0.17 | 90 · 2.3 |
| data in memory | 2.8 | 10.7 | 17 | 0.37 | 0.4 |
| everything kept off that core * | 6.5 | 18.5 | 27 | 0.11 | 2.3 |
| 2 ms between syncs | 4.1 | 13.1 | 19 | 0.08 | 0.8 |
| that, and segments not filled with zeros * | 7.7 | 91 | 123 | 0.06 | 60 |

\* The host took over three cores away during these, so they say less than the others.

**We chose the rest.** It helps whoever else is on the machine, needs no knowledge of interrupts, and halves
the CPU that syncs cost. It adds about half a millisecond to the median. So that a lone edit pays nothing, the
rest is 200 µs for each change in the last batch, up to 2 ms, and none after three changes or fewer. Those three
numbers are reasoned; only a fixed 2 ms was compared.

**What it broke.** The simulator took an idle disk to mean that all was synced, and five seeds in 6,000 then
accused a server of forgetting a roster. It now also asks whether the log is holding changes back.
