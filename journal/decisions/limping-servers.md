# Servers that lose part of their time

**Decision:** A server sheds its work if it loses 12% of its time to a hypervisor, and four times its neighbours' median, or if it is nearly full and 30 points busier than that median. It then gets no stand-ins, and its boards change their rosters over 8 s. Its answers then say so, and clients leave it for all boards. **Status:** holds in the simulator, but the changes of rosters now [take turns](a-needed-member-that-limps.md) instead.

## The problem

Among [800 servers](../runs/where-the-time-goes.md), the tenth with the worst p99 lost 18% of their time, and the better half 3%. A server declared itself slow only at 30% over one second, and for 3 s, so these went in and out of that state.
A `try` hint moves one session's route for one board. A planner edits a quiet board every few seconds, so most routes met the slow server once in each spell.
Among 99 servers, one that shared its core with two busy loops lost no time to a hypervisor, and kept its work until its neighbours complained. The fleet's p99 was 362 ms meanwhile.

## The changes, each by itself

`simulate starved --servers 18 --pipelined --stolen 20,15` has two servers lose a fifth and a seventh of their time, in stalls of 20 ms. These are the p99s in ms, from the 8th to the 24th second, on one seed.

| | quiet boards | moves | longest wait |
| --- | --- | --- | --- |
| slow at 30% | 31 to 35 | 63 | 168 |
| slow at 12% over four seconds | 16 | 46 | 89 |
| and `"slow": true` in the answers | 16 | 46 | 52 |

The flag shortened the first 8 s too, from a p99 of 31 ms to 24. The simulator has few sessions for each board, so its routes learn sooner than a large fleet's do.

## A server that shares its core

These runs are `--scene heal --servers 19 --load 0.8 --slowest-cost 4`, in which one machine is four times slower and a zone is cut off.

| | p99 of quiet boards while the zone is away, ms | longest wait when the stand-ins come |
| --- | --- | --- |
| before | 116 to 133 | 2.4 s |
| slow if its timers usually run 8 ms late | 18 to 20 | 0.8 s |
| slow if it is 78% busy, and 30 points above the median | 18 to 20 | 1.3 s |

We first took the lateness of timers, which seemed to cover every way of losing time. But a machine that was seven times slower, and full, had timers that were only 2 to 3 ms late. Its turns were short, and its edits waited in the gateway and the kernel. It kept its work, and the zone's loss then cost 3.2 s instead of 1.4 s.
A server that is reserved for a busy board is exempt, since the next holder of that token would be as busy. The time for which a server stays slow now doubles with each relapse for every cause, and not only for complaints.

## A lost zone beside a limping server

On real machines that cost [41 s](../runs/twenty-four-large-servers.md), and later 12.5 s. The second wait began 18 s after the cut, when the limping server was given 22 stand-ins while its own boards all changed their rosters.
With `--slowest-cost 7` the simulator showed the same. The server had no tokens, and so looked like the best place for stand-ins. It fetched the logs of 26 boards, and its own boards stayed wedged behind that.

| longest wait once the stand-ins begin | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| neither change | 3.0 s | 1.9 s | |
| additions that need a slow server are spread over 8 s (`Reconfiguration`) | **11.9 s** | 0.85 s | |
| a slow server gets no stand-ins if another can take them (`RosterReconciler`) | 1.3 s | | 1.9 s |
| both | 0.44 s | 0.51 s | 0.58 s |

The directory does not know who is slow. A board's members do, so they send the stand-in elsewhere, as they do when a server lacks memory. That delays its spare member by 5 s, and the spreading by up to 8 s.
Rations never began in these runs, because the server's input was full datagrams.

**Doubt was not changed.** A board that has voted must wait for its decider, so any decider without a majority puts its partners in doubt. No simulated run showed more than a few such boards, and the cure here is that the limping server's boards keep their majority. A server that is too slow even for a follower's work still holds up the boards that need it, until they have stand-ins.

## On real servers

`0dd375a2` ran on 99 machines, whose hosts withheld 9% of the time. Against `946b5ec5`, a narrow link's longest wait fell from 4.3 to 0.7 s, a throttled server's p99 from 362 to 63 ms, and the wait when stand-ins began from 12.6 to 3.3 s.
**Returns got worse.** Single boards waited 7 s about 20 s after a zone had healed, and 4.3 s when a server returned that stand-ins had replaced. Two servers asked for rations just before the first of those waits, but the cause was not found.

Six one-core servers on a 32-core machine had Harborline's load for each. These are three runs:

| | longest wait in the first 6 s | and after that |
| --- | --- | --- |
| 1 Mbit/s into one server | 1.9 s in each | 0.04 to 0.42 s |
| one server stands still for 300 ms in each second | 0.34 to 0.37 s | 0.31 to 0.36 s |

When all connections of 1,200 planners were reset, the longest wait was 1.5 to 1.8 s, against a target of 1 s. One of those runs had 1.5 s in its calm too. Nothing was changed for that.

## A cascade that the small scenes missed

With 48 servers at the full load, after a loss of power, the longest wait rose from 19 s to over 40 s, and the backlog did not clear. The members of the busiest board were far busier than the rest, and said that they were slow. Their clients then took that board's backlog to other servers, and 24 of them shed their work in turn.
A server that is only busy therefore no longer sends its clients away for all boards. It passes its tokens on, and its hints stay among a board's members. With clients that ignored the flag, 4,000 edits waited after 21 s, against 4,600 without the rule and 10,300 with both. The final form, which drops the flag for that one cause, was not run on this scene.
Without the rule, the stand-ins beside a limping server cost 3.6 s again, so it stays.
