# A short cut gave a deletion a final 409

## How it showed

In an independent recorded run, a deletion during a cut of 1.7 s got 409 `not_possible`. The board confirmed an edit 0.4 s later.

## Cause

The directory's objection rests on which servers are suspected, but was passed on as final.

## Fix

A deletion or a resize is `refused` as `no_majority`, with the same message. Draining or removing a server still gets 409.

## Test

`TrueAnswersTest.aChangeOfABoardThatSeemsToLackAMajorityIsRefused`.

## Cost

A client tries again for a board that has really lost its majority.
