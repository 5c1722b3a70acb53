# Checking the promises from outside

**Problem.** The simulator judges the protocol, and was written by people who know it. We also wanted
a judge of real processes that knows only what we tell users. So `torture` was written from the
promises and the public contract, without reading the implementation, and depends on no other module.

**No search.** A general linearizability checker looks for an order that explains a history, at a
cost that explodes with concurrency and unknown outcomes. Here every answer names a `seq`, so the
servers *claim* an order and the checker only tests the claim: replay it through a model, and compare
it with one client clock. That is why the load runs in one process.

**One file per board.** A board is judged alone; only multi-board edits and reads are kept for the
rules across boards. A 10-minute run offered 3,000 edits/s, applied 1,035,900 and left 447 MB of
gzipped JSON lines; start-up and checking together took 46 s. A made-up board of 1.1 million edits
and 6.6 million events, about what the busiest would get in 30 minutes, was checked in 149 s on a busy
machine within a 2 GiB heap. The checker takes one thread for each 2 GiB.

**Faults aimed at the promises.** A wipe at a random moment is harmless, since the other two
replicas have everything. The episode that matters cuts one replica off, lets the others confirm,
swaps the disk of one of those, and lets it meet only the one that is behind. Likewise "refused has no
effect" shows only in edits that are never resent, and a short run sees boards forget only because
some edits are dated almost 5 minutes back.

**Does it catch anything?** 75 doctored records each fail the rule that they should. On real
servers, putting old disks under *all three* replicas, which is beyond the assumptions, broke 13 of
the 28 checks, DURABLE among them.

**Time.** A missed time may be the machine's fault, so the record has the recorder's own stalls, and
the short run reports times without failing on them. On 2 contended cores a 35 s run got through 3
episodes instead of 7, so `--episodes` now sets a floor.

## What the first runs found

Three runs of 4, 10 and 4 minutes (seeds 2, 4 and 5; the last with 10% multi-board edits), on a
machine with more runnable threads than cores. No edit was lost, doubled, split or misordered.

1. Just after a board is made, `/v1/replicas` can show a `member` at `seq` 0 with a hash of zeros,
   while the other replicas show the hash of the initial state.
2. A `local` watch opened on a replica that had restarted and not yet been flushed was accepted,
   and then heard no `stalled` through a 24 s partition.
3. Over 3 s into a partition, a server on the minority side answered `unknown` rather than `refused`,
   12 times in one run and 88 in another. Both times its companion on that side had just restarted.
4. Edits with a `timeoutMs` under 1 s were answered up to 4.7 s after they were sent. In the two
   runs where we looked, every such server had been started or resumed less than 10 s before.
   Whether that is cold code on a starved machine or a blocked thread is not known. No request with
   the default 5 s was late in those two.

**A wrong guess.** At `seq` 0 no edit event gives the hash, so the first sighting served as the truth,
and once the report blamed three right answers for disagreeing with the wrong one. It now names both.
