# Limiting the datagram rate of a server with one core

**Decision:** A server that exceeds its budget of datagrams (5,000 a second on one core) leaves up to 3 ms between the
datagrams of each link, so that more messages share each one. **Commit:** `4a9766b`. **Status:** the gap remains, but [batching.md](batching.md) replaced the budget and its option.

**Problem.** One core can send and receive about 10,000 datagrams a second. Among 800 simulated servers the average
server sent 2,800 a second, and the busiest sent 19,000. A board's sequencer sends each follower two messages for an
edit: its position in the order, and then the news that a majority has logged it. At 2,000 edits a second most edits are
still handled alone in an event-loop iteration, so they do not share datagrams.

**Weighed.** Placing by load would not help: one board is enough. Relaying through followers would add a hop, and a
failure mode, to every edit. Waiting on every link would cost a large machine milliseconds for nothing. And batches
do grow by themselves, but only once the core is full, and clients and heartbeats wait for the same core.

**We chose a gap that comes only with need** (`DatagramPacer`). A server that sends or receives more than its budget leaves
up to 3 ms between the datagrams of each link, and tells its peers, which do the same towards it. Heartbeats, probes and
acks that are due go regardless. The budget is 5,000 a second on one core, and none on more; `--datagram-budget` sets it.
Half of what a core can do, and 3 ms, are reasoned and not tuned.

The worst case of the reference, a board of nine at 2,000 edits/s, among 100 simulated servers in the calm:

| | no budget | 5,000 |
| --- | --- | --- |
| worst server, sent a second | 22,541 | 6,306 |
| the same, for each of that board's edits | 11.3 | 3.2 |
| worst server, received a second | 12,482 | 4,433 |
| mean server, sent a second | 2,880 | 2,483 |
| p99 of edits on one board, ms | 2.0 | 4.4 |
| p99 of moves to another port, ms | 6.1 | 12.9 |

That server stays over its budget, at the longest gap. We reckon some 3,500 of its datagrams to be bytes that no batching
saves: eight copies of 2,000 edits. The simulator's turns take no time and its round trip is 0.5 ms, so the waits
show only the difference. No real core has run this yet.

```sh
./tessera simulate fleet --servers 100 --seconds 1 --busiest-replicas 9 --datagram-budget 5000   # and 1000000
```
