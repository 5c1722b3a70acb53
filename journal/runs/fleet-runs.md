# Measuring many phases of one run on a fleet

**Decision:** Each load machine appends per-second counters to a small file, and phases are cut out afterwards; watchers are drawn before the load is split, and a fleet's planners are assigned with no regard to placement. **Commit:** bench: run and judge the phases of one long load on a fleet. **Status:** still holds.

The first runs on separate machines were distorted by the generator in three ways. Each thread drew its planners' watches from its own few
boards, so the busiest board had 70 watchers where the design gives about 11. Planners were grouped by sequencer and limited to two
connections, so the client library had no real choice of server. And a part whose set-up ended after `--start-at` aborted.

**Watchers** are now drawn for each board with the layout, uniformly, so every split gives the same numbers. This applies to all workloads.

**Planners** are ungrouped only in the workload `fleet`. An ungrouped planner edits about 17 boards and opens a connection to each of their
servers. On nine local servers that would be up to 54,000 connections instead of the design's 6,000, so the local workloads keep the grouping.
Pinning planners to random members was rejected, because it would measure the generator's choice instead of the client's.

**Phases.** `report.json` could not serve. It has no latency by kind for each second, it exists only once the run has ended, and it holds every metric
of every server for every second, all scraped by one machine. Rewriting a snapshot of all histograms during the run would stall the generator's threads.
The counter log holds only increases, with histogram buckets as ordinary counters, so merging is addition and any prefix of the file is valid.
An edit that is confirmed a minute late simply adds a line for the second in which it was due.

Views are counted at the end of the interval between two scrapes. Spreading them over it, as is done for CPU and datagrams, would
charge a fault's first views to the calm phase before it.

The procedure was rehearsed on loopback with six servers and two parts. No figure from that rehearsal says anything about a fleet.
