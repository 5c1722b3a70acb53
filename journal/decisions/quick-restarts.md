# Restarts that do not depend on the history

**Decision:** The log keeps only what its checkpoints are worth, checkpoints are timed by cost, classes are archived at the build, and rejoining goes as fast as the slowest server allows.
**Commits:** those up to `8c54b179`. **Status:** still holds.

## The problem

A restart took 13 s on four cores and 16 s on one, mostly to scan 4 GiB. With 45,000 idle boards it took 58 s. The limit is the JVM's start, about 0.7 s, and restoring the states, at about 30 ns a byte.
All timings here are from a machine that other work kept busy, and are single runs unless two are given.

| seconds until ready, with 110 boards and no older history | four cores | one core | all killed: backlog gone |
| --- | --- | --- | --- |
| a log of 0.2 GiB and a fixed price for checkpoints, under a profiler | 4.4 | 10.0 | 16 |
| the short log | | 9.8 · 9.5 | |
| and the class archive | 3.4 · 3.2 | 7.5 · 8.8 | |
| and both compilers at normal priority (dropped) | | 8.7 · 9.5 | |
| and only the optimising compiler at low priority | | 6.4 · 6.5 | |
| everything, in a later run | 3.2 | 7.5 | 13 |

With a folder of 1.3 GiB, on cores that other work shared, a server was ready after 7.6 s on four cores and 7.5 s on one, and the backlog was gone after 12 s. That misses the goals of 3 and 7 s, and the slow start on four cores is unexplained.

## The log's length

Every pass of the log costs a checkpoint of every board. A fixed small size would make a server with 10,000 boards write little else, so `LogLength` is ten times the cost of those checkpoints, and at least 64 MiB.
A restart's scan then follows the state, and not the history. Such a large server still keeps over 3 GiB.

## Checkpoints

Taking them four times more rarely had seemed to gain 12% of capacity. In a profile of a saturated server they took 4.5% of the protocol thread, of which 2.9 were the recheck of hashes, whose budget is fixed.
So little can be gained, and `CheckpointInterval` mostly moves them to where they shorten a replay. These figures are calculated, for states of 34 KB and entries of 250 bytes.

| | checkpoints a second: before; now | MB to replay: before; now |
| --- | --- | --- |
| 110 boards, 825 entries/s | 1.5; 6.5 | 7.5; 1.8 |
| 9,800 boards, 62,000 entries/s by Zipf's law | 99; 69 | 441; 541 |

The first row costs an estimated 0.6% of a core more. Two attempts failed:

- **One price for all servers** let the logs of 110 boards grow to several times their former length in a burst. The price now follows the sum of the server's states.
- **Early checkpoints of any confirmed state** wrote a corrupt one that was too large to recheck, which `CorruptReplicaReadTest` caught. An early checkpoint is now always rechecked.

## The JVM

The archive saved 35% of the processor time of an empty server's start. The JVM's automatic archive needs a normal exit, which a server never has, and a list of classes in the repository would go stale.
So the launcher runs a server briefly after a build. On one core, the JVM's option for the compilers' priority had also starved the quick compiler.

## Many idle boards

Each sequencer admitted 128 joiners in 200 ms. The next burst now follows when the last has ended, after a rest of half its time. That alone changed nothing (54 s), because each step's messages lingered for 40 ms.
With full batches lingering for 2 ms, 45,000 boards were back after 19 s with one lane, of which 6 s came before the first turn.

After a kill, every idle board's view change used to [become urgent after 900 ms](demand.md). That clock now stands still, for up to 20 s, while a flood advances and no request waits for the board.
The longest wait among the idle boards fell from 1,090 to 41 ms. With 3,000 busy boards at 9,000 edits/s it did not help: waits still reached 2.3 s.
A refused request now makes its board urgent if no member can serve it. Boards are still all opened before the first turn; opening them on demand was not built.
