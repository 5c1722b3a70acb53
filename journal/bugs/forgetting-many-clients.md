# Forgetting many clients froze every replica

## How it showed

Ten minutes after a million clients had each made one edit, the board's next edit stopped all three servers for 41 s.

Found by the review of `c04ea8f6`.

## Cause

One delivery dropped all old clients, and inserted each tombstone into the middle of a list. Likewise, a client that counted downwards moved all its rows at each edit.

## Fix

The tombstones are appended and sorted, with the same result. The sender of a message limits its aged tick, so that it drops about 16,000 clients at most; the state machine's rule is unchanged. A client's rows are kept in runs of 2,048.

## Test

`BoardMemoryTest.oneEditForgetsOnlySoManyClients`, `aLogInTheWorstOrderIsReplayedInLittleTime` and `outcomesInAnyOrderAreFoundAlsoInASnapshot`.

## Cost

None.
