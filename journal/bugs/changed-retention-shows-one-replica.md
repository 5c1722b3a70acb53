# The answer to a changed retention had one replica's `oldestSeq`

## How it showed

While the member with the longest history was silent, a read of the retention was 503, but a change answered with a later `oldestSeq` than the board's. Found by a reading of the code.

## Cause

The gateway fell back on the answer of the replica that had made the change.

## Fix

The answer is then 504, and says that the retention is set. Leaving the field out would have broken clients that require it.

## Test

`HttpApiTest.aChangedRetentionDoesNotPassOneReplicasOldestEditForTheBoards`.
