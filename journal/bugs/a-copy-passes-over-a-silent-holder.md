# A copy gave up while the only holder rebooted

## How it showed

One server had cut old edits for lack of room, the second was wiped, and the third was away for 25 s. The wiped server became ready without those edits, and the next wipe lost them. Nothing was logged.

Found by an independent test of the history, on real servers.

## Cause

`HistoryCopier` passed over a silent peer after 15 s, and never asked again for what it had given up.

## Fix

A copy goes over all missing edits in passes. It waits for a silent member, unless that is a lane that is gone, or a server that is removed and down.
Edits that all members lack are marked as lost, logged, counted and shown in `status`. Nothing waits for them, but they are asked for again at each view, and at least every 17 minutes.

## Cost

A new replica of a board whose oldest edits have expired cannot finish while another member is down, since that one may still have them. Its server is not ready until that member returns, is replaced or is removed.

## Test

`HistoryHandoverTest.aCopyWaitsForTheOnlyHolderThoughAnotherPeerHasCutThoseEdits` and `removingTheDeadServerWithTheOnlyWholeHistoryEndsTheWaitAndShowsTheGap`.
