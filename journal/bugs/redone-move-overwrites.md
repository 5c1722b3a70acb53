# A redone move overwrote a newer edit

## How it showed

A tester of [the redoing](unedited-survivor-drops-confirmed-edits.md) set a value on real servers while they redid moves that set it too. The edit was confirmed, and an old move then replaced its value. No release had this.

## Cause

The boards were asked whether the move was next before its commit began. The votes and the decision had no such condition.

## Fix

Each board's replicated state names the move that is next, and its `seq` at that time (`RedoneMove`). At any other `seq` it votes or decides against the move.

## Test

`RedoneEditsTest.aMoveIsNeverRedoneOverANewerEdit`, for the decider and for a voter.

## Cost

A client's resend of that one move is then `aborted`, and needs a new try.
