# The time of an edit

**Decision:** The replica that multicasts a message stamps it with the time that a majority of the roster's clocks have reached. A board keeps the latest such time, and that is the time of each edit that it applies. **Status:** amended. A time that is far ahead is [set back](../bugs/time-stays-ahead.md), and a [failed member's clock counts](../bugs/slow-clock-dates-edits.md).

An edit's time must be the same on all replicas and never decrease. So it is replicated state, and one value that is too high would stay for good.

| source | why not |
| --- | --- |
| The client's `at` | The client chooses it. |
| The sequencer's clock | One clock that is a year ahead would freeze the board's times for a year. |
| The floor that messages carry already | It is the lower of the sender's clock and the majority's. An edit through a slow server would get the time of the edit before it. |

The majority's time is usually within a few milliseconds of what the floor implies, so the message carries their difference in one byte.

I expected that a replica which can take edits always knows a majority's clocks. The simulator's checker found edits without a time in 2 of 621 seeds. Such a replica now takes the lower of its own clock and the edit's `at`, which are two clocks unless the client left `at` out.

Old logs have floors too, but old checkpoints lack the latest of them, so replicas could have derived different times. Old edits therefore have none.
