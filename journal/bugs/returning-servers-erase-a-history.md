# Returning servers erased the only copies of a history

## How it showed

A review of the design predicted it, and an independent test showed it on real servers. The survivor of an `accept-loss` had the board's state, but was still copying its history. The two other servers returned, and erased theirs.

## Cause

A copy counted as redundant if the board had its last 64 edits. Its history was then erased at once, although its log stayed for a week and could become a kept copy again.

## Fix

A copy is redundant only if the board also serves every earlier edit of the copy's history (`HistoryCoverage`). An edit is excused only if the board has dropped it and it is older than the board's retention. A released copy's history goes when its log does (`CopyHistories`).

## Test

`KeptCopySafetyTest.aCopyIsKeptIfItsBoardHasItsStateButNotItsHistory` and `aRedundantCopyThatIsKeptAgainStillHasItsHistory`.

## Cost

Each returning replica reads its board's whole history once, and its own takes room for another week. The board's history is not refilled from the copy.
