# A few wrong clocks outvoted the right ones

## How it showed

An independent test of clocks found two cases. When most of a board's clocks fell behind, edits were dated before earlier ones. When a member stopped with a fast clock and another's then ran fast, edits were dated ahead. By reading, one slow clock also won beside a member that had never been heard.

## Cause

Only the roster's clocks counted. Among those, each case is the mirror image of one in which the same choice is right.

## Fix

A server also uses the clocks of its other neighbours. A board's time is set back only if every clock that the server hears is over a minute behind it. If a member is down and the others disagree, the median of all live clocks decides between them (`MajorityClock`).

Two cases cannot be decided. If all clocks that a server hears go back, it sees just what it sees when clocks that were ahead from the start are corrected, and then the time must follow. And two clocks that have always differed, with no third, do not say which is right.

If one of those two was set while the server listened, the steady one wins: each clock also votes with its first reading, carried forward by its monotonic clock. That is wrong only if both began ahead and one has been corrected, which takes two faults instead of one.

What cannot be decided is no longer guessed. If the clocks are tied, and the tie-breakers are silent or contradict each other, the edit gets no `time`. After a board's time is set back, its edits are marked as uncertain until it has reached its former time.
Leaving those times out was rejected, since one minute under clocks that were a year ahead would cost a year of times. The mark is the sign of the stored view, because that number is already in the archive, in backups and on the wire. A negative time would have made the edit look expired to any code that missed the sign.

## A server that hears too few members

Three of 100,000 random seeds then showed one fast clock dating an edit, each through `medianOfAllMillis`, which we had written for a sole survivor.

| Seed at `b0d55633` | What the server did |
| --- | --- |
| 410058652 | It was cut off alone, believed its own clock, and queued an edit that was ordered after its return. |
| 410059285 | It heard one of four other members, and left that clock out, because it counted only servers beyond the roster. |
| 410037729 | As a sole survivor it heard one other server. In the tie only members had a steady vote, so its own clock counted twice. We had wrongly put this seed down to format 12. |

Both paths now share one vote, in which every live clock counts equally. With too few members, the result must also hold beside the last readings of the failed and the lost ones.
A survivor that has never heard another clock still dates edits by its own. Otherwise a lone server would give no times for days, although nothing speaks against its clock.

## Test

`EditTimesTest` and `MajorityClockTest`. `AgreedTimes` allows a decrease only once two clocks have been wrong together, in one direction.

## Cost

While a member is down and the others differ by a second, each edit reads all neighbours' clocks. A wrong time stays until the last fast clock in reach is corrected.
