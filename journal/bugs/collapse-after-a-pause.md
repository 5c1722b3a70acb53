# A pause near the limit collapsed the throughput

**Found by** a measurement of failures near the top rate.

**How it showed.** After one of nine servers had paused for 3 s, goodput fell to 30% and stayed there.

**The causes.** The load generator's collector had a single core, and stopped the generator for seconds. Apart from that, servers took the pause's backlog for a flood. Their refusals, and attempts that expired after admission, made clients add more work than the servers could clear.

**The fix.** The generator's collector has more cores and memory. At a busy server the Java client lets an edit queue, and the server does not count it as a flood. [The decision](../decisions/a-backlog-keeps-its-place.md) has the figures and the costs.

**The tests** are `PauseAtTheLimitTest`, `BusyServerTest` and `AdmissionQueueTest.secondsOfLowCapacityRefuseOnlyClientsThatWouldRatherNotWait`. The workload `pause-near-limit` shows it on real processes.
