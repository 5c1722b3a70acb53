# Liveness bugs: boards that stalled under lasting faults

**Decision:** We fixed each known way in which a lasting fault, such as a full disk or a distant member, stopped a board
that had a working majority. The simulator now also demands progress while such faults persist. **Commit:** `220d46d`,
then `a68a952`. **Status:** partly superseded by [stragglers](stragglers.md): a view change no longer waits for slow
members, so the first fix below is gone. Since [slow-servers](slow-servers.md), a slow sequencer passes its token on.

## The problem

An adversarial review of the group layer found no way to lose an edit or to apply one twice, but it found ways for a
board to stall for ever. Each needs a fault that *persists*. The simulator's random runs demanded progress only after
they had ended every fault, so they could not see most of these bugs. Each became a scenario in `ProgressTest` or
`DivergedDirectoryTest` that failed before its fix.

## What was wrong, and what we chose

**A distant joiner never got in.** A quorum waited 150 ms for stragglers. A server 200 ms away is
alive by the failure detector's standards, and missed every view: it asked again, and the group was
wedged again, for the whole simulated minute. A longer fixed wait would lengthen failovers. So only
changes that could wait had their grace doubled after each miss, up to 1.2 s, and the pause before
the next attempt grew fourfold. The price: admitting a slow server held edits up for its round
trips and its sync, and for the attempts that it missed. That price proved too high, and
[the wait was removed](stragglers.md): a view now names a slow joiner without waiting for its report.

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
The refusal has since been replaced by [delegating the round to the sequencer](../experiments/delegated-reads.md).

**One diverged copy of the directory stopped the servers that mirrored it.** A follower hands an
edit to its watchers just before it compares digests, and the mirror treated a wrong hash as a broken
invariant. It now asks for a fresh snapshot. Our first two stories tampered with the sequencer and
saw no crash: an acknowledgement shows it the mismatch before it delivers. Since a mirror can be
wrong, a replica that holds edits is no longer erased on its word.

## Sieges

Faults that stay are now part of the campaign (`LivenessCheck`). One seed in six ends by dealing up to four of
them under load. A board with a *hub*, a fit server with sound wires to enough fit others for a quorum
rule, must then confirm each probe within 10 s. Our first version asked this only where the whole majority
reached each other, and its full disks seldom ran out in time: 1,200 sieges found nothing. With hubs, and
with disks written to until they are full, 8 of 2,500 failed, in two ways.

**A starved sequencer kept the token** (six). It reached a bare majority, with a full disk in it. We had
thought that this takes five replicas; four will do. A standing now says whether its replica is *starved*:
it reaches a majority, but it or they lack room. Members miss a sequencer that has been so for
half a second, if a server that they reach is not. Starved candidates rank last and get no token, or it
would go straight home again. Passing the token on would not do, since the members that are needed may
have been dropped from the view. Nor would a new mood: when all disks are full, reads must go on.

**A member that had to fetch set the pace** (two). The sequencer was 200 ms away, and a member that the
majority needed got one batch a round trip, less than the traffic. Pieces now double, up to 15 batches. A
tail of 20 batches over a 100 ms path took 1.9 s, and now takes under 0.7 s.

The same arithmetic kept a distant joiner out of a busy board: by the end of its snapshot it was more than
the longest tail behind, and was given another. A transfer now takes one snapshot, and then entries for
as long as the donor's log has them.

After these, 5,000 sieges passed.

## What is left

- A transfer must end before the donor's log has gone round its whole disk budget, and moves at most
  480 KiB a round trip.
- A sequencer that was slow, but not slow enough to be suspected, kept the token.
  [That has since been fixed](slow-servers.md).
- Candidates are ranked by trust and view, not by position. A distant one that lags fetches up to
  the cut while everyone is wedged.
