# A starved survivor holds its boards while a zone is lost

**Status:** open. `StarvedSurvivorTest` shows a small version, and is expected to fail.

## How it showed

In a run of 800 one-core servers at `190f98b4`, a zone was cut off for about 100 s. Boards that needed the survivor s526 waited up to 112 s, until the zone returned. Earlier code had waited 31 and 60 s, on other machines.
In the calm, the machine of s526 was 0.4% idle and lost 34% of its time to the hypervisor. Its lane ran 17% of the time, and it had four times said that it could not read all of its input.

## What the logs show

- Its peers suspected the lost servers within about a second. It needed 12 s, and 47 to 53 s to find them gone.
- Its peers suspected it in turn. The two that were examined did so for 6 to 17 s at a time, for about half of the last 80 s. Its boards then had one member of three.
- **All 533 other survivors contacted it,** and 336 of them suspected it within one span of 10 s. About 20 had done so in the half minute before the cut. The 20 that suspected it most often in the whole run account for only 86 of the 4,044 suspicions during the cut. No other survivor was suspected more than 642 times.
- Its boards did get some edits through, so the longest wait includes the clients' backlog.

## The likely cause, which was only read

1. A backlog slows the `ListeningClock` at least fourfold, and `HeartbeatMonitor.hasExpired` counts the ration's slack of up to 5.1 s on that clock. So the server is late to give up a dead sequencer, and the other survivor cannot replace that sequencer alone.
2. After 2 s of `no_majority`, every third attempt of a client goes to the next server outside the roster (`SessionRoutes.tryOutsider`). That server monitors the roster for half a second, which takes hellos and probes. A ration binds only a peer that has heard of it, so these datagrams grow with the fleet. The logs do not tell these contacts from those of moves and of the feed.
3. A stand-in needs a view change, and so both survivors. It cannot help a board whose survivors suspect each other.

## What the simulator shows

All scenes are `./tessera simulate starved --scene heal --pipelined --seconds 0 --every 4`, on seeds 1, 2 and 3.

| Scene | `6fbae4d4` | `41ac60f0` |
| --- | --- | --- |
| A: `--servers 13 --load 0.6 --slowest-cost 11 --stolen 0,0,0,0,0,0,0,0,0,0,0,0,34 --fault-seconds 20` | 11.1, 13.5, 12.5 s | **14.8, 18.9, 15.6 s** |
| B: `--servers 19 --load 0.2 --slowest-cost 22 --boards-each 15 --far-moves 100 --fault-seconds 36` | at least 33.8, 34.0, 33.9 s | 28.4, 26.9, 27.7 s |
| C: `--servers 61 --load 0.15 --slowest-cost 14 --boards-each 8 --far-moves 100 --fault-seconds 40` | the whole cut, 2.5 s, the whole cut | the whole cut, 2.2 s, the whole cut |

Only scene A resembles the real server. In a trace of seed 1, the socket is backlogged from a few seconds after the cut, the slack reaches 5.1 s, the listening clock advances 0.6 s in 6.7 s, and eight peers suspect the server. Even there, it has been in and out of contact since the load began.

B and C first led to the wrong conclusion that nothing had become worse. In traces of seed 1, their slow server loses contact with its peers before the cut, and its socket is hardly backlogged while the edits pile up. Its datagrams probably wait in the modelled kernel, where no ration sees them.

In A the newer code is worse on all three seeds, and resends 38 to 55% more. Seeds 4 and 5 gave 7.8 and 15.0 s, against 7.6 and 12.5. These changes were undone or made one at a time:

| Change to `41ac60f0` | Longest wait in A |
| --- | --- |
| the old back-off (`40514345`) | 15.3, 19.7, 14.8 s; the resends return to the old number |
| the old wait before a proposal (`8066325d`) | 18.9 s on seed 2, with identical figures |
| no excuse for a late member (`28493928`) | 19.1 s on seed 2 |
| the old `StepScheduler` (`2925c4e1`) | 19.4 s on seed 2 |
| the old pace of evictions (`2925c4e1`) | 14.8 and 18.9 s on seeds 1 and 2, with identical figures |
| the old client's sending, pipeline, choice of links and back-off (`8c8d8b8c` and others) | 15.3 and 19.7 s on seeds 1 and 2, exactly as with the back-off alone |
| the slack counted on the real clock | 18.9 s on seed 2, with identical figures, so the scene does not confirm the first cause |

None of them explains the difference. Swaps (`00ce1f9a`), the catch-up's window, and the servers' rules for keeping clients (`c2f429c3`, `17cb185a`) were not undone. The simulator's own code also differs between the two commits. Without `tryOutsider`, scene C on seed 1 was no better.

## What to try next

- Bisect scene A over the commits between the two, on more seeds.
- Count the slack on the real clock, as the extension after mistakes already is, and test it where the backlog comes before the suspicion.
- Keep strangers away from a starved server: let an outsider ask one prompt member about the majority, or remember a suspicion for longer than its lease. This needs a scene of hundreds of servers with a backlogged socket.
- Leave a member that is needed, and still sends datagrams, unsuspected for longer than 1.6 s.
