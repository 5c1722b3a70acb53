# A replica that was cut off said that the history had ended

## How it showed

It answered an empty page although a confirmed edit followed, so a client that looked for an expired edit took it as failed.

Found by the outside check of the promises, in the review of `c04ea8f6`.

## Cause

`ReadHandler` refused a page without a read barrier only if `after` was beyond the replica's `seq`, and not if it was equal.

## Fix

An empty page is given only after a barrier.

## Test

`HistoryTest.aReplicaThatIsCutOffDoesNotSayThatTheHistoryEnds`.

## Cost

Such a request is refused on a minority side.
