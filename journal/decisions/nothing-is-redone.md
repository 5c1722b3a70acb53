# Nothing is redone after a loss

## The problem

`accept-loss` can name servers that are only cut off. They go on confirming edits, which end up in kept copies. In format 12 a board that nobody had edited since the loss [redid those edits by itself](../bugs/unedited-survivor-drops-confirmed-edits.md).

Testers found three bugs in that: a redone move could [reject itself](../bugs/redone-move-rejects-itself.md), [overwrite a newer edit](../bugs/redone-move-overwrites.md), or [follow its own undoing](../bugs/undone-half-move-is-finished.md).
The last could not be closed. On six real servers, a loss halved a move, a planner booked the ship back on its first board, and the returning servers put it on the second board too. One edit could also appear twice in a history.

## Options

| Option | Result |
| --- | --- |
| Stop redoing once an operator has seen a half move. | Format 12 did this. A planner who sees only that a ship is missing is not covered. |
| Redo plain edits, but no moves. | A lost booking can be entered again on another board, so the ship is still on two. |
| Redo nothing. | Chosen. It removes about 700 lines. |

The wrong guess was that an unedited board shows that nobody has acted on the loss. People act on what they read, and they may do so on another board, or outside Tessera.

## Cost

An operator enters the lost edits from the kept copies, even if the board was idle.

## What stays

A log of format 12 may hold redone edits, and a server of `7e778559` may log more until it is upgraded. So `BoardMessage.Redone` and `RedoneMove` still replay as they did.
The note from which a board redid edits was never in its digest, so this build skips it in a snapshot. It answers an offer of edits as invalid, which ends the offer.

`NothingIsRedoneTest` has the scenarios. The others that expected the edits on the board expect them in a kept copy again, as they did before format 12.
