# A former member keeps its history until the board has it

**Decision:** a server that leaves a board parks its history, and erases it only when a majority has just said that it lacks none of those edits. Until then it lends them.

## The problem

A group lets a member go only when a majority of the next roster has the whole history. But a member that is down hears of that much later, and erased its history on the strength of that old fact. The others might have lost their files meanwhile. They might also have called the history whole only because `remove` had given up the server that had it.

The known case was an absentee that is removed and starts again. We found the same erasure on these paths:

| Path | Now |
| --- | --- |
| A member or an absentee is removed or replaced while it is down. | Its history is parked when it returns. |
| A leaver is paused between its removal and the news of it. | The same. Every leaver asks, so there is one rule. |
| A start finds a history without a replica, after a crash in the middle of an erasure, or because bad sectors have cost the log that replica. | It is parked, and the next replica takes it over. |
| A leaver has a [former history](../bugs/history-after-a-whole-bad-file.md) that it has not copied back yet. | That is parked too. |
| The board was written off, and may be listed again. | The history stays. |
| An empty replica has taken a parked history over, and is declared lost. Its kept copy has no state, and is released at once. | The history is parked again. |
| `status` cleared a removed server for wiping as soon as it had no replica. | It waits for the parked histories. |

A drained absentee with the last history also hung its drain, since it could not rejoin the roster to give it back.

## The options

These were weighed by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| `remove` refuses while a board needs the server. | A server that has burnt must be removable, and the others can lose their files after the removal. |
| Every replica that left while it was away becomes a kept copy. | A kept copy is compared with its board edit by edit, and goes to three servers meanwhile. Each replaced server that returns would move a week of history. |
| Keep parked histories until they expire. | They share the history's room, and would push out the oldest edits of live boards. Nobody could read them. |
| The holder pushes its edits to the members. | That is a second task that writes histories, with its own retries. |
| **The holder offers its edits, and the copier asks it last.** | Chosen. The answer to the offer is also the proof. |

## How it works

`HistoryOffers` sends each member the ordinals that the parked history may have. A member says that it lacks none only if it works in a view without the holder, so it has applied all that the holder had. Edits that it has let go for age or for room do not count as lacking. Otherwise its `HistoryCopier` asks the holder, once no member has the edits and none is silent. An absentee is asked in the same way, instead of counting as silent for as long as it is off the roster.

The stream stores a note with the history's origin and era, so that it lends only what is the board's, by [the rules of kept copies](history-from-kept-copies.md#which-edits-are-the-boards). A history without a note lends only the edits from before the board's first loss.

## What it costs

A move takes one more request to each member, and frees the leaver's room about half a second later. While a board has no majority, its former members ask twice a second.

## What is left

- Servers of format 12 cannot answer an offer, so a leaver erases at once until the upgrade is finalized. So does one that is still importing the history of format 10 or earlier.
- A parked history that has edits of an abandoned era is erased once the board lacks nothing at those ordinals. `accept-loss` gave those edits up.
- If the board has a gap at such ordinals, the history stays until the gap has expired, and its server is not cleared.
