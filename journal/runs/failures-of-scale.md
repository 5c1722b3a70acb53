# Measuring each kind of fault on real processes under load

**Decision:** We measured each fault once on nine real servers at a third of the peak load, and report the missed limits
without repeating runs. Seven of twelve workloads held all their limits. **Commit:** `c3b954d`. **Status:** still holds,
as a record of the commits that were measured.

**The problem.** The simulator shows that the defences against faults are correct, but computation takes no time in it,
so it cannot show their latency. We therefore ran each fault once, in a shortened run, on nine servers with 20,000
boards at 50,000 edits/s. [earlier-measurements.md](earlier-measurements.md) has the commands, the commits, and each limit that
was held or missed. This entry shows what the runs look like.

![The p99 of each second, through each fault](../images/failures-of-scale.svg)

The scale is logarithmic, and an edit counts in the second in which it was due. Without its defence, `crowd` lasted 14 s, not 20.

- **A failover is one bad second, or two.** A pause, a kill and a stalled disk all look alike. The longest waits were
  782, 1,073 and 1,004 ms, so the limit of 1 s for the first two has no slack.
- **Leaving a silent follower in its views pays.** Dropping it made five times the views and three times the longest
  wait, and the p99 was not back when the run ended.
- **Only the first of six pauses shows in the p99.** The later ones changed no view. A few edits still waited 0.7 to 1.1 s
  as each pause ended; we have not traced them.
- **Balancing spreads the crowd's tokens, but does not shield the bystanders.** Their p99 rose about ten times with it
  and without. With it some 10,000 more edits a second were applied. The crowd brings the load to 110,000 edits/s,
  which is more than this machine carries even when it is spread evenly, so the run cannot tell a poor defence from a full machine.
- **The congestion window made no difference that one run can show.** The servers sent 1.44 times their calm bytes
  with it and without. We had meant `loss-burst` to show a storm of repairs, and at this load on loopback it does not.
- **One-way faults are the slowest to get over**, and both missed their 2 s. Their runs were also the two in which the
  host was short of processors, so we do not know how much is Tessera's. We did not repeat them to get a better figure.
- **A wiped server's return is felt** for the half minute that it takes: 2.75 times the calm p99, where 2 are allowed.

## The wait against the load

![The p99 against the load](../images/p99-against-load.svg)

All but one of these runs measure 15 or 20 s. The one of five minutes has twice the p99 of the short run at its rate,
and four times the p99.9. Commit and machine differ too, but take the short runs as the best case.
