# Keeping history in an archive outside the log

**Decision:** Each lane copies its applied edits into sorted, compressed packs, and the log stays short. This replaces [an index into the log](history.md). **Status:** holds.

## The problem

At the reference load, a log of 4 GiB held 53 to 63 minutes of history, and 71 to 76% of it was padding. One busy board erased a quiet neighbour's history in 35 minutes.
A day's index would have taken 9 GiB of heap, and scanning the log was most of a restart.

## The roofline

An entry of the reference load has 243 bytes. Its hash is 16 random bytes, and about nine edits in ten have a note of 96 random letters, which is 55 bytes of information. With times, names and numbers, I estimate that no code gets below 75 bytes.
The protocol thread must at least copy the entry once, which takes some tens of nanoseconds if the target is in the cache.

## The store

The figures are for 700,000 entries of 250 boards from one lane of a real server, replayed on a busy machine. Times are CPU time for each entry.

| option | bytes | time |
| --- | --- | --- |
| RocksDB 8.8 without its own log, with an 8 MiB memtable, Zstandard 1 and one full compaction | 115 | 7.3 to 8.9 µs, in all threads of the process |
| Packs: the copy, the first pack, and one merge | 113 | 0.1 + 1.0 to 1.2 + 1.0 to 1.1 µs |

RocksDB would also have added 60 MB of native code, and the simulator could not have run it on its faulty disk. I did not build a file for each board, because 8,000 boards would need 8,000 syncs for each flush.
A buffer for each board would have missed the cache on every edit, so all boards share one.

## Compression

| each step by itself | bytes | time to compress |
| --- | --- | --- |
| The JDK's Deflate, level 1 | 124 | 2.9 µs |
| Zstandard -1, 1 and 3, in blocks of 32 KiB | 144, 113, 113 | 0.6, 0.75, 1.0 µs |
| Level 1 with the hashes apart | 106 | |
| and the names apart from the operations (`Columns`) | 102 | |
| and blocks of 64 and 128 KiB | 99, 97 | 0.73 µs |

I had guessed 60 bytes, and measured only after the first version was finished. A higher level gains nothing, since the bytes are mostly literals. What helps is a Huffman code for each kind of them.
The sample includes the large edits that fill the boards, which add about 3 bytes to each figure. With all steps, real packs took 93.5 to 94.1 bytes for each edit of the steady load, and a merge saves another 1.5.

## The cost on a server

In two profiles of one of three saturated servers, the archive had 4.5% and 2.6% of the process's CPU time. In the first, which is from before the columns, the protocol thread's part was 1%.
Other work disturbed both runs.

**The top rate fell by far more than that, so the aim of 5% is missed.** These are alternating runs of `./tessera bench --workload capacity` on a quiet machine of 32 cores, with nine servers of two lanes each. The build without the archive records no history at all, and its first run timed out.

| | without | with |
| --- | --- | --- |
| edits a second | 58,181; 62,723 | 41,218; 43,495; 49,148 |
| the protocol threads' busy time for each edit, µs | 193; 161 | 231; 210; 181 |
| the archive threads' time for each edit, µs | | 8; 11; 18 |
| the largest live heap, MiB | 807; 829 | 1,435; 1,403; 1,355 |
| view changes | 0; 0 | 35; 27; 0 |

### Where the heap went

The report's "live" heap is what a young collection leaves, so it includes the old generation's garbage. I took histograms and GC logs of three servers of two lanes, with 4,000 boards and 4,500 edits a second
(`--workload quick --servers 3 --size 0.2 --scale 0.03 --unpinned`). The machine was busy, so only counts are given.

| for each server | no archive | chunks of 32 KiB | chunks of 128 KiB |
| --- | --- | --- | --- |
| heap after a young collection, once the boards are filled, MiB | 281 to 286 | 346 to 407 | 320 to 333 |
| heap after a full collection, on one server, MiB | 212 | 237 | not measured |
| chunks that the write buffers allocated in a minute's run, MiB | | 89 | 35 to 38 |

The 25 MiB that are really live are the write buffers' chunks. A board's stream takes 80 bytes, and humongous objects took at most 14 MiB, against 10 without the archive.

Most of the difference was garbage from filling the boards, before the load began. Half of those bytes are in edits of over 32 KiB. Each such edit got a chunk of its own, which was never used again, and G1 promotes whatever survives one collection.
Chunks now have 128 KiB. Scaled to the 9,800 replicas on each of the nine servers, those chunks and the live ones explain about 200 of the 580 MiB.

Under the steady load, the archive added 1.5% to the protocol threads' allocation, 5% to the log's syncs and 10% to its bytes, in one run each. The bytes are presumably the edits that checkpoints copy.

### What may have cost the rate

**The cause of the lower rate is not established, and the larger chunks are unlikely to bring it back.** The likeliest one is the layout of the cores. The 18 lanes had a core each, and all other threads of the nine servers shared six,
[a layout that the rig has since given up](../experiments/default-settings.md#cores-for-nine-servers). The archive's threads took 0.3 to 0.9 of those six cores, or 5 to 15%, beside the gateways and the logs' writers.
An archive thread that waits for a core also lets its buffer grow with new chunks, which could be the rest of the heap, and at 64 MiB its lane refuses edits.

By my estimate, each lane also reaches its first merge of 32 packs near the ten measured seconds, and all 18 write to one disk. My small runs had no merge.
To tell these apart, repeat the comparison with today's layout and a longer measurement, and read `archive_backlog_bytes` and `log_sync_duration_seconds` in its report.

## Surviving a crash

A replay gives the archive the edits after a board's checkpoint again. Those before it must be somewhere else by then. Making each checkpoint wait for a sync of the archive would have meant many small packs, and keeping the old notes in the log would have kept two mechanisms.
So a checkpoint copies the board's edits that are in no pack yet into the log, where the log's order protects them.

A busy board makes many checkpoints between two packs, so this logged all of its edits twice. `SpareSegmentTest` showed that. Such a checkpoint now waits for the next pack. My first version of that wait had no end, and a board that went idle never took its checkpoint.

A start reads no pack, because a replica's own `seq` says where its stream ends. There is no catalogue either: a pack's name says which batches it has, and so which packs a merge has replaced.

## What else went wrong

- Random seeds with wrong clocks lost whole histories, because a majority's clocks were years ahead. Expiry now follows a leap at only twice the pace of the monotonic clock.
- I added the edit's time to the encoding of events, which I took for a format of the wire only. The directory's mirror logs it too, so folders of the last release did not open. The stored test folders did not show that, and an upgrade of running servers did.
- A kept copy's history began at its last checkpoint, and more frequent checkpoints made that very short. A replica that is set aside now hands its stream over to the copy (`KeptHistory`).
- `LargeCheckpointTest` limited the share of edits that fall within checkpoints to 46%. That was 33 to 45% before the archive and 30 to 50% after it, while a checkpoint took 14 to 32 edits before and 12 to 31 after. The test now limits the mean duration, and still fails on eight seeds of eight if pieces do not catch up.

## What remains

- A replica that takes a peer's snapshot distrusts its edits since its last checkpoint. If no peer has them either, they are gone, although they were most likely right.
- If the newer copy of an entry is damaged before a merge, an older one shows again. That matters only for a replica that had diverged.
- If all of a board's disks are full and all its servers then crash, the last ten seconds before a checkpoint can be missing from the history.
- Reading a quiet board looks into the index of every pack. Nobody has measured that with a week of packs.
