# A pending move had a crowd of new watchers closed

## How it showed

400 clients opened a board of 1 MB while moves were under way, and many were closed as `too_slow` before their snapshot.

Found by an independent test of lanes and crowds.

## Cause

Feeds that had shown a hold never merged, so each was charged for the same snapshot.

## Fix

Feeds merge if they have shown the same holds, both in the gateway (`BoardFeed`) and between servers (`WatchCursor`).

## Cost

None is known.

## Test

`SteadyReadersTest.aCrowdGetsASnapshotThatListsAPendingMove`.
