# A returning server catches up as fast as its processor allows

**Decision:** Catch-ups fill a window of bytes, low-priority steps get a fixed slice of each turn, and evictions trickle. **Status:** no edit waits for the returning server, and the catch-up is bound by its processor. Its start now takes longer than its catch-up.

All real runs are from a shared machine, on 16 cores whose speed varied by up to half. Each is a single run, with the Java client and uneven traffic, and no answer was wrong.
Unless a row says otherwise, five servers had two cores and one lane each, and a lane had the reference's 4,800 replicas.

## The problem

At two thirds of the top rate, thousands of replicas stayed catching up for 20 s and more, while no lane was full. On separate machines, 9,773 replicas took 30 s.

## The least work

A replica needs one exchange of statuses, one fetch, and one view change that admits the new process, with two or three syncs that it shares with the others.
After 15 s at 24,000 edits a second, the lane has missed about 330,000 entries, or 80 MB. At about 8 µs an entry and 0.3 ms a rejoin, both estimated from profiles, that is 4 s of the lane, beside the live traffic. The other lanes each spend about a quarter of that.

## Where the time went

| seconds, at 24,000 edits a second | before | after | least | what the lane did before |
| --- | ---: | ---: | ---: | --- |
| the JVM and the launcher, from an empty server's start | 4 | 4 | 1 | |
| replaying the log | 8.5 | 8.5 | not known | computing, in cold code |
| catching up: half of the replicas | 6.5 | 3.7 | | computing for two thirds of the time, and waiting for its next four answers |
| 90% of them | 11.5 | 6 | | |
| all | 13 | 6.7 | 4 | The last ones were only last in the queue. |

Four rules held it back:

1. The limit on catch-ups grew only while the server was not saturated. A cold JVM's compiler fills its cores, so that was never.
2. One busy board's megabytes raised the average size, which halved the limit for the next dozens of boards.
3. The gate that gathers catch-ups closed whenever the *least* limit was reached. So a larger limit still started four for each round trip.
4. The count of low-priority steps fell to two in the first long turns. It rose only if steps were left over, and catch-ups that waited did not count.

A start of this length also runs into the evictions at 15 s. They came at 800 view changes a second, which took 40% of every other lane, just before or during the return. Nothing needs them soon, so a sequencer now makes 20 a second instead of 160.

## Results

| | catch-up | longest wait from the return on | p99 meanwhile, by 2 s |
| --- | --- | --- | --- |
| killed at 24,000/s: before; after | 13; 6.7 s | 0.18; 0.23 s | 25 to 91; 52 to 83 ms |
| stopped cleanly at 31,500/s: before; after | 34; 12.5 s | 2.0; 1.05 s | 94 to 1,286; 74 to 557 ms |
| six servers, killed at 22,000/s, under a profiler: before; after | 19.5; 9.3 s | 0.37; 0.59 s | 75 to 197; 68 to 272 ms |
| simulated, 880 replicas on one slow core: before; after | 14; 9 s | 0.15; 0.37 s | |

The view changes are as many as before and come closer together, so at a light load the longest wait has grown.

**Each change by itself** was put into the old build, which rules out the trained compiler. The machine was also busier, with up to 15% of its time withheld, so compare these two rows only with each other.

| killed at 24,000/s | replicas rejoined a second | catch-up | longest wait |
| --- | ---: | --- | ---: |
| only the window of catch-ups | 280 to 460 | 15 s | 4.2 s |
| only the slice of each turn | 60 to 120 | about 50 s, projected | 6.8 s |

The window is the main gain. Both runs had the old evictions, and their longest waits began with those, before the server was back. The slower evictions were not timed by themselves. In a scenario with 500 boards, 127 were evicted in the first second before, and under 50 are now.

## Why an edit waits at all

No edit waited for the returning server. It calls itself slow within half a second, so it is not asked for majorities, and tokens came back only 2 s after it had caught up.
Clients came to it early only when the others refused them as overloaded: up to 3,000 edits a second in one collapsed run, and none otherwise.

The longest wait is in the first two seconds, and is the other servers' own. Every replica that they share with it takes several full steps, for the session, the verdict and its statuses. At 31,500/s all stages of an edit then took eight times as long, and the busiest server's edits queued for admission.
Code that the compiler throws away may add to that, which was not measured.

Reading for such waits found [a token that went to a member far behind](../bugs/token-passed-to-a-member-far-behind.md).

## What stands in the way

- **The start.** From the command, the server had caught up after 19 s, which misses the 15 s. The replay is spread thin: 43% applies entries, of which a third packs them for the history again, 14% restores checkpoints, and 10% reads the directory. Opening boards later would only move that work. A clean stop could take checkpoints, which was not tried.
- **One core.** With 3,900 replicas on a single core, a server rejoined 75 a second before and after, with its core full. Its optimising compiler has a low priority and got 5% of the time, so an entry took about 40 µs, and the cipher an eighth of the lane. The start took 21 to 26 s, and so also met the stand-ins.
- **A zone's return.** The 8 s among 800 servers did not repeat. The simulator had 0.3 s with 18 sound machines, and 1.1 s with 12 of which half lost 10 to 55% of their time.
  Among 99 separate machines, with the first three changes, it was 6.2 s. The longest waits were on the busiest board and its port. One of them names a survivor that was short of processor time, and that had also held that board up for 3 s before the fault. What the return added to its work was not measured.
  Only one server called itself slow for its rejoining, because a follower that was cut off stays in its views, and so does not count as absent (`RejoinTracker`). Its gaps are then fetched without permits. That is the next thing to try.
- **A loss of power.** Eighteen simulated machines at the full load were all ready 9 s after the first had started, and the backlog was gone after 27 s, with their cores 74 to 95% busy for most of that. This work did not aim at it further.
  `CollapseTest.aFleetThatHasLostPowerIsReadyWithinFiveSecondsOfItsReturn` stays an expected failure. Its machines start at any time within those five seconds, and the fleet is ready after seven.

## Wrong guesses

- We took the scheduler for the main cause, but the limit on catch-ups mattered more.
- The first slice read the stopwatch before its first step. A server whose stopwatch had passed the slice by then took no step at all, which two scenarios with slow applications caught.
- Nine servers with one own core each and two shared cores were saturated before any fault, so that run said nothing about the return.
