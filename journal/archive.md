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

I have not found the cause. The buffers are limited to a sixteenth of the heap, so they do not explain 550 MiB. A heap histogram is the next step, and then the effect of a pack's syncs on those of the log.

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
