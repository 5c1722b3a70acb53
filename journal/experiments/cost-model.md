# A simulator in which work takes time

**Decision:** `simulate starved` charges CPU time for every packet and request on one shared core, and runs the production Java client, admission control and batching policy against it. **Commit:** "sim: run the real Java client against one-core machines, check every answer, and add four scenes". **Status:** still holds.

## The problem

The fleet simulator passed at 800 servers, and then real one-core machines collapsed in five ways. In each, a server that was late was sent more.
The simulator could not show that, because its turns took no time. [The guide](../../testing/sim/README.md#one-core-machines) describes the model that replaced this assumption.

## The clients

The first model imitated the client's retry rules in a hundred lines, and had no connections. It could have shared the client's three policy classes instead,
but routing, pings and reconnection are as much a part of a storm as the delays are. The client already reaches its clock and sockets through one interface,
so the model now runs whole sessions, and translates their JSON (`ClientConnection`).

That paid off at once. The scene of a power loss showed a watcher receiving edits twice, because of a bug in the client's new retry budget
(`WatchesTest.aRetryThatAProbeHasOvertakenRepeatsNoEdit`). An imitation would not have had the bug.

`simulate fleet` stays a separate command, with its minimal client (`DirectSender`). It answers another question, namely which counts grow with the fleet, and its recorded figures remain comparable.

## How close it comes

The costs were fitted to 99 one-core machines before the protocol changed, and were not refitted. These are calm runs at the full load, with the waits as median/p99 in ms.
The model had 30 servers and ran for a few seconds, on one seed.

| | datagrams per edit | quiet boards | busy boards | moves | view changes |
| --- | --- | --- | --- | --- | --- |
| before any change, real | 10 | 11/78 | 21/178 | 53/261 | yes |
| before any change, model | 14 | 9/649 | 1045/3242 | 54/3731 | yes |
| at 2d06629, real | 5.6 | 8/261 | 18/1180 | 32/501 | no |
| at 2d06629, model with `--busiest-rate 2000` | 5.6 | 7/248 | 230/326 | 26/648 | no |

- The model was far too harsh on the old server. The likely reason is that the server paced its threads in code that the model did not run. Pacing and admission are now in the core, and the model runs them.
- It is too kind to a healed zone. Nine or twelve servers at 40% of the load recovered where 99 real ones did not, so the test makes its machines 1.7 times slower.
- Its machines were 68% busy where real ones, measured from outside, were about 98% busy before the changes. Time that the host takes is modelled only as the cost of a wake-up.

## The scenes in the build

`CollapseTest` takes about 40 s. Each scene was run on the code before the cures, and on at least four seeds after its own.

| scene | limit | before | after |
| --- | --- | --- | --- |
| 90 servers start together | all ready at 25 s | none ready at 30 s | all ready at 15 s |
| 750 boards are requested at once | all created in 20 s | 17 created | all created in 10 s |
| the peak, with a board at 2,000 edits/s | busy p99 under 250 ms, no view change | 1,680 to 1,988 ms, over 150 views | 33 to 35 ms, none |
| a zone is healed | no wait of 3 s | 5.5 s | 1.1 to 1.7 s |
| all lose power | backlog gone 25 s after the power returns | 20,000 edits and growing, which outlasted the load | gone in 15 to 20 s |

A first version of the two directory scenes made the seeds 10 to 13 times slower, to stand in for 800 servers. That was wrong. It also slows the directory's own
heartbeats and consensus, so the cured code failed too, although it passes with 800 servers at the true cost. A factor of 3 separates the two versions.

## What it still shows

In a calm fleet, a seed receives 37 datagrams a second with 800 servers, and also with 3,200. Those runs were light, because the full load is too slow to simulate at that size
(`--boards-each 1 --load 0.02 --no-watchers --seconds 3`).

A cold start was not level until [a later change](../decisions/cold-start.md). With 800 servers starting together on seed 1, all were ready 5 s after the founding, and a seed received at most 930 datagrams a second.
[Seed 2 was worse](directory-load.md).
With 3,200, none was ready 25 s after the founding was requested, and a seed received 15,000 to 20,000 a second. In a smaller fleet with slower seeds, about half of that traffic
was hellos and the rest mostly link probes, because every server opened a session with every seed before any admission applied.

## What a review found

A percentile of no edits is zero, and so are the datagrams for each of no edits. Several limits in `CollapseTest` therefore held for an interval in which nothing was confirmed.
The scenes now also require that work was done, and the peak requires over 3,600 edits of busy boards in its last 2 s, which is 90% of what the busiest board alone is sent.

The watchers' check catches a gap, a repeat, a step back, an ended watch, an edit that differs from the confirmed one, and a watcher that never reaches the last edit.
It does not compare a snapshot's state or hash, and it accepts any number of snapshots, as the contract does. The limit of 3 s after a healed zone covers only the edits
that were confirmed within the scene. Up to 99 others may still be open at its end, and they are only required to be confirmed afterwards.
