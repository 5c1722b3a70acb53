# A copy of the history skipped the edits between two gaps

## How it showed

We deleted the first pack, and the third to the tenth, on three real servers. One server also lost the second pack. It became ready without those edits, though both peers had them.
Expiry makes the first gap on any old board, so one stretch that all replicas have lost is enough. Once every replica had moved, the edits before that stretch could be gone too.

## Cause

A peer said only that it lacked an edit. `HistoryCopier` then bisected for the next edit that a peer had, which is right only if there is a single gap.

## Fix

A peer now says where its gap ends (`Answer.Lacking`), and the copier gives up only what all peers lack. The bisection is gone.

## Test

`HistoryCopyTest.aReplicaCopiesTheEditsBetweenTwoStretchesThatNobodyHas`.

## Cost

A peer that has not yet surveyed its damage reports one edit at a time, for a few seconds.
