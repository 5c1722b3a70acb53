# The dry run of an adoption did not announce a deletion

## How it showed

It was a known issue. A board's majority was cut off, and deleted the board. Adopting one of those servers deleted it on this side too, although the dry run had listed no effect.

## Cause

A server showed only the replicas that it still held, but after the adoption it also offered its mirror's deletions.

## Fix

It now shows those too, and the dry run lists each board that they end as `deleted`. The field is nullable, so no format changes.

## Test

`DeletionAcrossSidesTest.anAdoptionAnnouncesADeletionByTheBoardsMajority`.

## Cost

The answer grows by about 25 bytes for each deleted board. It showed only the latest 10,000 at first, and now comes in pages (`DeletionAcrossSidesTest.itAnnouncesThatDeletionBehindAFullPageOfLaterOnes`). An older command explains the new effect as a kept copy.
