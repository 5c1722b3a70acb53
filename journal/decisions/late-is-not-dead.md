# A late server is not dead, and a zone returns gently

**Decision:** Any authentic datagram counts as life, the failure detector's timeouts run only while this server is able to listen, servers that
vanish together stay in their views, and work for idle groups gets the time that is left over. **Commit:** "liveness: count any datagram as life, and judge others only by the time spent listening". **Status:** still holds.

**The problem.** On one-core machines, the busiest servers were suspected again and again, and a healed zone left waits of 26 s.
[The first detector](liveness.md) accepted only a recent echo as evidence, and an echo waits in the same socket as the data. A server that was 375 ms behind
therefore looked dead. It was then sent probes, hellos and view changes, which put it further behind.

## What changed

- **Three questions replace the echo.** Do we hear the server (any datagram, within the same 200 or 375 ms as before)? Does it hear us (a flag in its heartbeat,
  which finds a one-way link within 0.5 s)? Is its echo younger than 1.5 s? A shorter delay makes a server [slow](slow-servers.md), and changes no view.
- **`ListeningClock` replaces the 250 ms of grace after a pause.** It discounts late ticks, and runs four times slower while datagrams are unread.
  With the old rule, a server that stuttered all the time suspected nobody. This also covers a cold JVM, so there is no rule for a server that has just started.
- **A turn reads for at most 10 ms.** It used to read up to 16,384 datagrams after a long turn, so that its timers would not find every peer silent.
  That made the server itself silent, and the listening clock makes it unnecessary.
- **Heartbeats travel alone only on a link that has carried nothing for over 115 ms,** which is every 150 ms on an idle link, and not every 100.
- **Silence lowers traffic.** After at most ten probes, a silent peer gets the idle heartbeat and a hello every 2 s: 7 datagrams a second. It used to get
  ten heartbeats, five link probes and five hellos. A heartbeat now takes the place of the link's probe.
- **When more than two neighbours are away, none is evicted.** A single silent follower is still evicted after 15 s, because clients see the members of a view.
- **Steps for idle groups shrink when turns exceed 10 ms.** Rejoins, evictions and token returns all pass through that queue, so none needs its own measure of load.
- **A peer that says it is slow keeps its open calls.** Only its feeds of events move.

## Measurements

These come from `./tessera simulate starved --pipelined` with 30 servers and seed 1, with no other change. No figure here is from real machines.

| scene | | before | after |
| --- | --- | --- | --- |
| calm, full load, 15 s | suspicions; views installed | 486; 656 | 0; 0 |
| | datagrams that a server sends a second | 2,670 | 2,530 |
| heal, half load, 150 idle boards a server | views installed after the first 5 s of the cut | 42,106 | 10,517 |
| | p50, p99 and longest wait in the 5 s after the heal, in ms | 113, 867, 1,512 | 5, 215, 687 |
| | the same without pacing the steps | | 5, 283, 870 |
| power, 40% load, 75 idle boards a server | suspicions from 5 to 25 s after the restart | 1,018 | 21 |
| | views installed in those first 25 s | 24,690 | 14,152 |

The backlog of edits after a loss of power did not clear sooner. The membership settles, but the clients' resends remain.

These runs came later, with 21 servers, the real client and its retry budget, and watchers:

| scene | result |
| --- | --- |
| kill, and repeated pauses of 3 s, at 60% load | The longest waits were 489 and 478 ms. |
| 1% loss at full load, cores 84% busy on average and 100% at most | There was no suspicion and no view change. |
| a zone cut off for 30 s at 80% load, two seeds | Nobody was suspected after the heal, and its views ended within 5 s. The longest waits were 2.1 and 1.7 s. They came 10 to 20 s after the heal, which is when tokens return. |
| power, at 40% load | The views had all but ended 20 s after the power returned, and the backlog was gone after 25 s. Until then the cold cores were full. |

## What was tried or rejected

- **Backing link probes off to 2 s** failed `repairEndsSoonAfterARejoin`: on a link that nobody monitors, the probe is the only way to find that a partition has healed.
  They stay at five a second there. For the same reason heartbeats to a silent peer keep their idle rate.
- **Hellos only after 500 ms** found a server that had restarted behind a proxy too late. They start after 300 ms.
- **Waiting for the next heartbeat to withdraw "I do not hear you"** caused suspicions at 5% loss, because that one heartbeat can be lost. The report is now probed.
- **Keeping a suspected sequencer in the new view** would save the remaining view changes after a heal. It was not built, because a view that is installed
  after a crash would then name the dead server.
- **Jitter** was not added. Each server's ticks have a random phase, and the hellos' intervals depend on when the silence began.

The price of the longer interval is that an idle server may pause for 225 ms, and no longer 275, before it risks suspicion.
To make up for that, repeated false suspicions now extend the timeout in two steps (2.5 and 4 times), and not in three.
`idleNeighboursExchangeSevenDatagramsASecondEachWay` was changed to the new, lower rate.

## What a review found

The slower clock and the extension after false suspicions multiplied. A server that was behind with its socket and had been wrong three times took 5.4 s
to suspect a silent neighbour, and 3.9 s to suspect one that did not hear it, although the API promises refusals within 2 s. The extension now runs in real time,
so both take at most 1.6 s (`aServerThatIsBehindAndHasSuspectedWronglyStillFindsSilenceInTime`). Without a backlog, the refusals began within 1.4 s of a full or
one-way cut, with or without earlier mistakes. The changed test of the idle rate is right, and its range is narrower than before.

Three weaknesses remain:

- A server whose every turn takes 150 ms counts time about ten times slower, and still misses the 2 s. Before this decision it suspected nobody.
- Whether a neighbour is evicted is decided once, when it is found gone. If three vanish and two return, the third stays in its views until it leaves the rosters.
- Silence now counts from the last datagram and not from the last heartbeat. Under steady edits the median simulated failover rose from about 190 to about 205 ms.
