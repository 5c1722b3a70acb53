# A stray's old disk fenced the whole fleet

## How it showed

A stray server with an edit of its own was adopted, which gave that edit up. It then came back with a disk, or just one lane's folder, from before the adoption. Every server of the fleet refused clients until it was adopted again. A removed stray that returned did the same.

Found by an independent review of changed tests: `LanesAfterALossTest` had stopped asserting that the others serve.

## Cause

Nothing recorded that the operator had given those edits up, so they looked new.

## Fix

`server adopt` and `server remove` first record a waiver in the directory: the server, its cluster's id, and the time. That server's edits then count only if it has confirmed one since. A lane describes only the lanes that share its cluster's id, since the others follow the fleet's edits.

The directory keeps the last 32 waivers, and forgets them when it is recovered. An old disk without one fences the fleet as before, which is the safe mistake.

## Test

`HealedPartitionTest.aStraysEditsThatWereGivenUpStopNobodyButItsLaterOnesDo`, and `LanesAfterALossTest.oneLaneFromBeforeAnAdoptionFencesItsWholeServerAndNoOther`.
