# A roster swaps a server in one change

**Decision:** One view puts a newcomer in a leaver's place. A view change that finds such a swap unfinished needs a quorum of reports from both rosters. A newcomer that must first copy the history is a guest of the view, without a vote. **Status:** holds in the models and the simulator. It replaces the two steps of [roster-changes](roster-changes.md) from format 14 on.

## The problem

Adding first gave a board of three a roster of four, in which the leaver and the newcomer usually share a zone. [The loss of that zone stopped the board](../bugs/roster-of-four-meets-a-lost-zone.md).

## The options

| option | result |
| --- | --- |
| Keep two steps, and weigh the two servers that stay double | Not built. It is as safe, but changes every count of a majority, and keeps two view changes for each stand-in. |
| Swap, and count the newcomer only once it is flushed | The first model's rule. The loss of the coordinator alone stops the board, if a second member has logged the swap and the newcomer has not. |
| Swap, and let the members log it only after the newcomer | Not built. A slow newcomer, or one broken link, would hold up every edit. |
| Swap, and count the process that the swap's view names as if it were flushed | Chosen. That process has acknowledged nothing since the view, and the cut has all that came before. |

## What the models found

The first trial of a swap had been searched without the lemmas. Two of them fail with it.

1. **`readIsFresh`.** A majority of the new roster may sit in a swap's view while the old roster installs a later one. So no read passes in that view until its record is delivered. Reads already waited for that position; now they also check that it holds this view.
2. **`numbersRise`, in the model of two processes, and with it a fork.** A quorum needs one member that was flushed under its roster, since that one knows who has been replaced. The test was the epoch. But a swap that came to nothing has the same epoch as the one that succeeds, and its coordinator and its newcomer are a majority of the new roster. If one of them is replaced meanwhile, the two later confirm edits beside the real board (`ANY_SWAP_TEACHES`).

We tried three cures for the second on paper. Asking both rosters for a fresh swap's reports, and requiring the newcomer's flush, each left a fork with one more replaced server. Trusting only a member that has delivered the swap stops the board if its coordinator dies at the wrong moment. The stale pair and a sound pair see the same, unless the roster says which view brought it. So a swapped roster names the view that first proposed it, and a coordinator that knows its own swap to be uninstalled withdraws it instead of carrying it on.

The random runs had 3,400 fresh seeds, 800 of them with the last rule, and `SwapUnderFaultsTest` once ran 500. The searches cover rosters of three, four and five, and two lanes of one host. One with two replaced servers ran out of memory at 57 million states, with no error.

## The history

A live server leaves only once the others have the history, and a newcomer used to copy that as the fourth member.

| option | result |
| --- | --- |
| Swap at once, and let the leaver keep a parked history until all have it | Not built. The limit of 32 arriving replicas would no longer pace the copying, so a drain would leave all its boards with two whole members at once. |
| Let a learner copy | Not built. A learner may not conclude that edits have expired, so it would never finish on an old board. It also falls behind meanwhile. |
| Take the newcomer into the view, without a vote | Chosen. It delivers and copies as it did before, and the rules for the leaver are unchanged. |

A dead leaver is replaced without a guest, so a stand-in takes one view change instead of two. If a guest is reported down, the move is given to another server, and the board has lost nothing.

## What went wrong on the way

- The members did not ask a guest for history. A returning server with the last copy was then waited for by those who needed it.
- Stand-ins no longer took turns beside a limping member, since only the new roster was checked for late members. 27 boards were wedged at once, against 5.
- `status` could say that nothing was moving while a newcomer still copied. Its survey was from just before the swap, and its directory from just after.
- We first counted any other process of the newcomer as a lost disk. Seed 7101678 then stopped a board of four whose newcomer had merely restarted. It now counts like a member. A guest is therefore proven already, and only a newcomer that was no guest still needs to count as if it were flushed. The model reaches that case (`EMPTY_NEWCOMER_COUNTS`), and so does `SwapTest`. The planted bug was dropped as harmless for a while, which a review found to be wrong.

## What it costs

A server that is leaving takes no requests from the start of its move, and not only from the second step. A view may list a server that is not on the roster. Resizes still add or remove one server, so a board that grows from three to five passes through four.

## What was left alone

**The delay before stand-ins.** A large server can take over 16 s to restart, and then costs two swaps for each board. A longer delay would spare those, but the manual promises that a board outlives a second server's loss of power about 20 s after the first failure. Nobody can tell a slow start from a death while the server is silent. With swaps, the needless stand-in costs work but no availability.

**A stand-in in another zone.** If the absent server's zone has no other, its board has two members in one zone until the server is back and has settled, which takes 5 s. The loss of that zone stops the board. While the server is away, it would have stopped it without the stand-in too.
