# Replicas could have different logical clocks after an upgrade from disk format 6

## How it showed

Random logs were run through the state machines of formats 6 to 9, with checkpoints at different positions. In about one of 500 that began in format 6, the replicas ended with two different ticks in their `DedupTable`.
Nothing showed that for ten minutes. Then an edit from a replica with the higher tick made the others forget all outcomes at once.

Found by a reviewer who tried to break [an earlier fix](corruption-that-is-not-compared.md#the-attempt-to-break-it).

## Cause

Format 6 could record an outcome before the board had a floor, as when no clocks were known yet. A later checkpoint of that format keeps the outcome's expiry, whereas a replay by a later build gives it none.
The first tick after the upgrade is the latest of those expiries. That makes a difference if the outcome's `at` was ahead of every later edit of format 6.

## Fix

The hash that replicas compare covers the tick and the aged tick. The difference is then found at the first edit, before it has changed any outcome, and the minority is rebuilt. There are only two values, so three replicas always have a majority.
The replay itself is unchanged, because checkpoints of formats 7 and 8 already hold either value.

## Test

`ForgettingTest.replicasWhoseLogicalClocksDifferHaveDifferentHashes`.

## Cost

One more hash of three numbers for each delivery. Such a board waits for its third replica, if that is down and the other two differ.
