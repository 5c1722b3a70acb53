# Servers that lose part of their time

**Decision:** A server sheds its work if it loses 12% of its time to a hypervisor, or if its timers run 8 ms late, provided that this is four times its neighbours' median. Its answers then say so, and clients leave it for all boards. **Status:** holds in the simulator.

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
