# A storage that refused all writes for minutes erased most of the history

## How it showed

For 150 s, writes failed for lack of room on volumes that showed plenty, as over a full pool. All replicas dropped 726 of 1,200 edits, from a history that took a fifth of its share.

Found by an independent test of the archive's fixes, on real servers, before any release had it.

## Cause

`QuotaProbe` took each further 15 s of refusals for a still lower quota, although the last cut had not helped.

## Fix

A quota gives back what is freed. So once room for the trial file has been freed and the trial still fails, the probe concludes nothing more.
That alone still lost 286 edits to the first cut. So a trial now counts only if its first byte is written, which shows that the room of the trial before has come back.

## Cost

A quota that is used up to its last block, or is lowered below what is in use, acts as a full disk: edits are refused until room is made.

## Test

`ArchiveRoomTest.refusalsThatFreedRoomDoesNotEndCostNoFurtherEntries`. `refusalsThatAreNotThoseOfAQuotaCostNoEntry` covers the first cut.
