# Ways to stand still without breaking a promise

## The problem

A reading of the group layer, made in order to break it, found no way to lose or double an edit. It
found ways to stop for good. Each needs a fault that *stays*, and the simulator's campaign asks for
progress only after it has ended every fault, so it could not see most of them. Each is now a story
in `StandstillTest` or `DivergedDirectoryTest` that failed before its fix.

## What was wrong, and what we chose

**A distant joiner never got in.** A quorum waited 150 ms for stragglers. A server 200 ms away is
alive by the failure detector's standards, and missed every view: it asked again, and the group was
wedged again, for the whole simulated minute. A longer fixed wait would lengthen failovers. So only
changes that can wait have their grace doubled after each miss, up to 1.2 s, and the pause before
the next attempt grows fourfold. The price: admitting a slow server holds edits up for its round
trips and its sync, and for the attempts that it missed.

**The token could be lost to a full disk.** The taker's disk filled while the pass was on its way.
It would not log the pass, so it took the passer for the sequencer, everyone else took *it* for
that, and all were content. Members now miss a sequencer that has no room and has not acknowledged
its pass. We turned down logging the pass from the reserve: everything before it must be logged too.

**Full disks blocked reads.** The sequencer logged an edit that a majority had no room for. A read
waits for the furthest position that its majority reports, which then never became safe. A read now
also goes ahead once fewer than a majority could hold anything beyond what is delivered.

**A member that reached only its sequencer sat on reads.** It kept up with edits and so counted as
well, but no majority could answer its read rounds. It now refuses them, and the router asks another
member. This one came from some 5,000 random runs in which a minority's faults were never ended.

**One diverged copy of the directory stopped the servers that mirrored it.** A follower hands an
edit to its watchers just before it compares digests, and the mirror treated a wrong hash as a broken
invariant. It now asks for a fresh snapshot. Our first two stories tampered with the sequencer and
saw no crash: an acknowledgement shows it the mismatch before it delivers. Since a mirror can be
wrong, a replica that holds edits is no longer erased on its word.

## What is left

- Messages of groups that have lost their majority stay in memory until it returns. Enough large
  ones overdraw the server's budget, and then its healthy boards refuse edits too.
- A sequencer that reaches a bare majority, one of them with a full disk, keeps the token and
  confirms nothing, even if the members that it cannot reach would make a majority with room. It
  takes five replicas, a partial partition and a full disk, and ends when either does.
- Candidates are ranked by trust and view, not by position. A distant one that lags fetches up to
  the cut at one batch a round trip while everyone is wedged.
