# A server whose link had flapped was kept out long afterwards

## How it showed

A server of 6,000 boards rejoined them in 10 s after a restart. After a minute in which its link went up and down, it took 116 s.

Found by the review of `c04ea8f6`.

## Cause

View changes that are not urgent book dated slots in a `BurstLimiter`. A group forgot its slot whenever the joiner was suspected, and booked another when it was back,
so the slots ran ever further ahead. Evictions and the returns of tokens did the same.

## Fix

The limiter remembers each group's slot, and gives the same one again while it lies ahead. That holds across views too. A slot that has passed is not reused, so the bursts stay small.

## Test

`BurstLimiterTest`. The fleet that showed the bug takes minutes to simulate.

## Cost

None.
