# Recovering on one core: a zone that returns, and a loss of power

Only the optimising compiler [still has a low priority](../decisions/quick-restarts.md#the-jvm).

**Decision:** limits on open edits no longer shrink when answers are late. A small server catches up two replicas for each processor at a time, a turn may read for 40 ms, and on one core the compiler has a low priority.
**Commits:** `3a85d31`, `5f0a63c` and `44b0828`. **Status:** still holds, but it is not enough at 800 servers, and the compiler's priority is in doubt. [A later entry](../experiments/goodput.md) reproduces the collapse in the simulator.

## The problem

On 99 one-core machines at the full load, cutting off or healing a zone delayed edits by 8 to 10 s, and the backlog of a loss of power took up to 144 s to clear.
We sampled every server's threads and metrics every 2 s, and had the clients log each attempt of their slowest edits.

- **Our own limits held the backlog.** While the JVMs were cold an edit took about 0.8 s, however few were open. The client's window stayed at 8 edits above 100 ms, and the server's limit fell to 16 a board above 250 ms.
  A board could thus take only tens of edits a second, in batches so small that each edit paid for its own packets. The fleet admitted 1.3 times the offered rate.
- **The protocol thread gets only 17% of a saturated core.** The optimising compiler took as much for 70 s, and the network and the hypervisor took about 40%.
- **A zone returns all at once.** Its servers fetched 30 s of entries within 2 s. That, the view changes and the compiling of those rarely used paths tipped over the few donors that had little time to spare.
  A turn there took 70 ms, of which it could read for only 10.

## The trials

Each row ran once. Rows with the same letter ran on the same machines, one after another. All have the wider windows ([the server's](../decisions/admission.md) and the client's) and a larger initial heap.
"Paced" means two catch-ups at a time and 40 ms of reading. The rows marked with an asterisk also limited catch-ups to 1 MiB/s. Those and the rows marked with a dagger delayed the voters' first reminder from 0.2 to 1 s. Neither change was kept.
In "hogs", a real-time process took a quarter of every sixth machine.

| machines | compiler | other | longest wait at the cut, and at the heal | backlog of a loss of power | calm p99 of quiet boards |
| --- | --- | --- | --- | --- | --- |
| A | default | | 2.7 s, 6.8 s | 53 s | 34 ms |
| A† | four variants, mixed | | 1.5 s, 5.5 s | 51 s | 34 ms |
| B* | low priority | paced | 1.1 s, 1.3 s | | 18 ms |
| B* | first tier only | paced | 1.2 s, 1.1 s | 17 s | 26 ms |
| B† | low priority | 40 ms of reading only | 1.1 s, 0.9 s | 36 s | 20 ms |
| B* | first tier only | paced, hogs | 1.4 s, 1.8 s | 22 s | 31 ms |
| B | first tier only | hogs | 1.1 s, **4.3 s** | 23 s | 21 ms |
| B* | low priority | paced, hogs | 1.2 s, 1.4 s | 37 s | 18 ms |
| C | low priority | paced; 10 minutes of log | 2.8 s, 3.9 s | 96 s | 55 ms |
| C | default | paced; other boards | 10.2 s, 5.3 s | over 77 s | 56 ms |
| C | first tier only | the same | 7.4 s, 6.4 s | 68 s, with the last backlog | 111 ms, still draining |

- **The windows** were the large gain: from more than 120 s in a run before them, on other machines, to 53 s. The client's and the server's changed together.
- **Pacing** has one direct comparison, with hogs: 1.8 s against 4.3 s. It does not separate the catch-ups from the reading, and the limit on bytes was dropped without a trial of its own.
- **The first tier alone** recovers from a loss of power in half the time, but its protocol thread needs 18 to 20% of the core instead of 12 to 15%, and the calm p99 was up to 70% higher. The calm is the main job, so we kept both tiers.
- **The low priority** had the shortest waits at a zone's cut and return. But on a server that stays saturated, the compiler gets as little as 1.4% of the core, so the code stays slow, as [an earlier entry](../experiments/collector.md) had predicted. It may well have prolonged the collapse below, and needs a trial against the default on the same machines and boards.
- **Batching** began at 45% of the processor, which gave 6.1 datagrams an edit on the fast machines B. With a ramp from 35 to 70%, C had 5.5, but a median of 17 ms. We settled on 35 to 85%, which gave 5.9 at 800 servers. The median on C was 17 ms with that ramp too, so we had wrongly blamed the ramp.
- On C the board with 2,000 edits a second had the long waits. Its servers are short of time for each edit, which no pacing mends.

## What 800 machines showed

[earlier-measurements.md](earlier-measurements.md#on-separate-one-core-machines) has the figures. After the loss of power the fleet stayed in a bad state for as long as the load went on.
Three minutes after the restart, and one after the load had ended, we read the metrics of one zone's 267 servers:

| since the restart | median server | 90th percentile |
| --- | ---: | ---: |
| monitored neighbours now (28 in the calm, at 99 servers) | 65 | 92 |
| sessions begun | 339 | 472 |
| suspicions | 1,033 | 1,845 |
| edits admitted | 17,510 | 51,567 |
| requests forwarded | 14,662 | 27,810 |
| requests that met their deadline | 5,065 | 17,759 |
| reminders to deciders | 5,400 | 11,133 |
| referrals to keepers | 3,947 | 8,692 |
| replicas in doubt now | 7 | 60 |

So **a late server is still sent more, by traffic between cells.** At 99 servers that traffic reaches at most 98 peers, and the links stay open. We inferred these loops from the counters and the code. [A later entry](../experiments/late-boards.md) reproduces and addresses the first two:

1. Once a hold is 2 s old, every member of its board sends a reminder on every tick of 200 ms, with no backoff (`InDoubtResolver`). Each reminder may open a link, monitor the decider's roster, and be multicast there.
2. A refused or late step makes its sender ask a keeper again where the board is (`BoardResolver`), and the keepers are late too.
3. A slow server forwards its clients' edits although its peers are as slow, and clients at their connection limit use servers that do not hold the board.

The simulator shows a milder form. After `./tessera simulate starved --scene power --servers 200 --pipelined --fault-seconds 5 --seconds 90`, quiet boards were well 40 s after the restart.
But a dozen servers stayed unready to the end, and busy boards needed over 90 s for their backlog, although the average core was only 62% busy.

## What followed

Smaller simulated fleets with slower machines reproduced the collapse. Its causes were [timeouts that dropped answers](../experiments/late-boards.md), and [batches that stopped growing](../experiments/goodput.md) when they were needed most.
The forwarding by slow servers, which we had blamed, was only a symptom. With those changes 99 real machines held every limit in one run. The compiler's priority has still not had its trial.
