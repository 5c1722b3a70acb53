# One board that was down stopped a feed to a healthy one

## How it showed

With one edit in doubt on a board without a majority, a Java session's edits of another board failed after about 210,000, with the advice to send `settled`.

Found by an independent test of the clients, on real servers.

## Cause

Both clients sent one less than their lowest open number on any board, so the healthy board could forget no outcome.

## Fix

The mark is the least of the edit's own boards. The servers have always kept one for each board, and the API now says so. A `client` for each board was rejected, because `Session.id` promises one.

## Cost

A set of open numbers for each board.

## Test

`long-runs.test.ts`, and `EditQueueTest.anOpenEditHoldsBackTheSettledMarkOfItsOwnBoardsOnly`.
