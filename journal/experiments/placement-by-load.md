# Placing busy boards by their load

**Decision:** Sequencers report the rates of busy boards to the directory, and boards with 500 or more edits a second move apart within their cell.
If most members of a heavy board are slow, they still share its clients.
**Commits:** "directory: move busy boards off hot servers" and "routing: a busy board's members keep sharing its clients when most of them are slow". **Status:** still holds. Its worth has been shown only in the simulator.

## The problem

On 800 one-core machines the p99 of busy boards was 125 ms, against 71 ms on 99 machines, and placement counted only replicas.
We gave the real `Directory` the workload's boards, and added up the edits a second of each server's boards. No simulation was involved, and each row is one draw.

| servers | boards are created | median server | busiest server | servers with two boards of 1,000/s or more | cells' means | replicas moved | busiest server then |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 99 | busiest first | 650 | 2,562 | 0 | 609 to 930 | 0 | 2,562 |
| 800 | busiest first | 653 | 2,598 | 0 | 599 to 1,047 | 0 | 2,598 |
| 3,200 | busiest first | 655 | 2,612 | 0 | 621 to 1,121 | 0 | 2,612 |
| 99 | in random order | 696 | 3,608 | 0 | 640 to 1,181 | 1 | 3,235 |
| 800 | in random order | 633 | 3,840 | 3, then 0 | 461 to 1,260 | 13 | 2,940 |
| 3,200 | in random order | 621 | 4,591 | 16, then 0 | 475 to 1,760 | 65 | 3,191 |

- The busiest board alone has 2,000, so no placement can bring its servers near the median.
- Boards that are created busiest first are dealt out evenly by accident. The simulator did that, and so hid the problem until it got `--shuffled`.
- In random order, heavy boards share a few servers of a large fleet. One such board has over 1% of the busy boards' edits, so it can decide their p99.
  We do not know whether that happened on the 800 machines.
- Even the hottest cell's mean is below what one heavy board gives its servers. Boards therefore do not move between cells for load, and ports stay together.

## The design

`RateReporter` measures each replica in windows of 5 s. The sequencer reports a rate when two windows agree, and it differs from the recorded one by a third and by 250.
A steady load thus costs the directory nothing. The rate is part of the board's entry and is omitted while it is 0, so an older log replays to the same rosters and hashes.
An older build cannot read a directory that has rates, which [the rules](../../docs/formats.md) allow only because no release has been named.

If a server has twice its cell's mean, `RebalancePlanner` moves the lighter of its busy boards away, one replica at a time. Zones, pinned rosters and the limit on neighbours hold as before.
Nine servers that share the whole peak move nothing (`PlacementByLoadTest`).

## Figures

They are simulated. In the first table two boards have 2,000 edits a second each, and seeds 1 and 5 are the first two of the three in eight that put them on one server. The figures are the range of the 5 s intervals that end at 25 to 45 s, which is after the move.

    ./tessera simulate starved --pipelined --servers 30 --busiest-rate 2000 --second-rate 2000 --shuffled --cost 1.8 --seconds 45 --seed 1

| seed | variant | mean and busiest core | p99 quiet | p99 busy | p99 moves | views |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | by number | 80%, 100% | 29 ms | 160 to 165 ms | 345 to 355 ms | 0 |
| 1 | by load | 81%, 98% | 27 to 28 ms | 44 to 46 ms | 96 to 100 ms | 11, all within 20 s |
| 5 | by number | 80%, 100% | 29 to 31 ms | 432 to 567 ms | 351 to 618 ms | 0 |
| 5 | by load | 81%, 100% | 27 to 28 ms | 141 to 231 ms | 183 to 255 ms | 7, all within 20 s |

Tracing such runs showed a second cause. A slow member sent its clients to the sequencer. Once all three were slow, the sequencer was at 100% and the followers at 70 to 79%, for as long as the load lasted.
`ClientSpreader` now avoids slow members only while they are a minority. These runs have one heavy board on 30 servers, and seed 1.

| scene | slow members send clients away | a slow majority keeps them |
| --- | --- | --- |
| `calm`, `--cost 2.4` (87% busy): p99 of busy boards after 25 s | 7,504 ms | 454 ms |
| `calm`, `--cost 2` | 54 ms | the same run, since the rule never applies |
| `surge` of 10 s, `--cost 1.7`: the backlog is gone within | 20 s | 20 s |
| `power`, `--cost 1.9 --cold 2`: backlog 20 s after the power returns | 24,350 edits | the same run |

## What failed, and what is left

- We first moved boards from 100 edits a second. That took 67 moves at 800 servers instead of 13, and gained nothing at 60 simulated servers (a p99 of 66 ms against 71).
  A hot server has already [passed those boards' tokens away](busy-boards.md), and following them is cheap.
- The first planner could also move the heaviest board. In one run it did, and the p99 was 410 ms against 69 without any move. A board that is most of its server's load now stays.
- A move costs a saturated server time. In an earlier run of seed 1, the longest wait rose from 0.6 to 1.2 s during the move.
- On seed 5 the p99 stays high, and we did not find out why. Watchers stay connected to a server that has left the roster, which may be the cause.
- Neither change drains a heavy board's backlog faster after a surge or a loss of power.
- Placement knows rates, and not the speeds of machines. A rate that never holds steady for two windows is never reported.

## Moves under a rising load

Nine servers later [installed 4 and 11 views](../runs/nine-servers-measured-again.md) with no fault, as their load rose. A suspicion would have changed thousands, whereas moving one replica of five installs 6 and then 5.
In the directory's model, two reported boards of 533 edits a second or more made one of nine servers hot in two of four draws, although each server applies tens of thousands. With four or more reported boards, nothing moved.
So we infer that the first rates to become steady caused a move. A sequencer now reports 0 for a board while its lane's quiet boards together have over four times that rate (`BusyBoardMoveTest`).
