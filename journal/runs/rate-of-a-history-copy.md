# How fast a history is copied

**The goal is missed.** It was to copy a week of one server's peak, 499 million edits, in 15 minutes, with a p99 within twice the calm's. At the rate below that takes about 45 minutes, and the p99 is three to ten times the calm's. Before pages travelled compressed and from all peers, it took 1.6 hours.

## The run

Three servers with one lane each held 30 boards with 840,000 edits, and took 825 more a second. The boards were resized onto a fourth server and back, five times. The fourth had a core of its own. The other three shared two cores with the load generator, on a machine that was busy with other work, so the latencies are pessimistic. The calm's p50 and p99 were 3 and 10 ms.

| Round | The archives' threads | Time, with the roster changes | Edits a second, in the best three seconds | p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 1, on a cold JVM | ordinary priority | 9 s | 152,000 to 194,000 | 14 and 261 |
| 2 | ordinary priority | 5 s | 180,000 to 284,000 | 13 and 99 |
| 4 | ordinary priority | 5 s | 173,000 to 226,000 | 14 and 83 |
| 3 | nice 10 | 7 s | 144,000 to 172,000 | 6 and 29 |
| 5 | nice 10 | 6 s | 177,000 to 194,000 | 7 and 28 |

These copies are far too short to show what merges cost over 48 GB.

## What limits it

- **The receiver's core.** Its archive's thread takes 1.5 to 2 µs for an edit, to decompress, buffer, sort and compress it again. The protocol thread takes about 1 µs more, part of which is the live load. The goal leaves 1.8 µs for both.
- **The default rate.** An edit travels as 98 bytes, so even `--history-copy-rate`'s 50 MB a second needs 16 minutes.
- **A cold JVM.** A fifth of a new server's protocol thread went into AES-GCM in Java, before the compiler had replaced that by the processor's instructions.
- **The p99 is the archive's thread taking the protocol thread's core.** A lower priority cuts it to a third, and costs about a fifth of the rate. A server with `--cpus` already gives that thread nice 5. We did not make that the default, because an archive that falls behind holds back the log, and we had not measured that at the peak.

To reach the goal, a receiver would have to write a peer's blocks into a pack as they are, as a merge already does with long runs. That was not built.
