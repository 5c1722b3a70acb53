# `held` did not outrank `exists`, `missing` or `changed`

## How it showed

An edit of a berth plan that wanted a held window was rejected for another reason, if that operation or an earlier one failed first. The reason was true, but
the API says that `held` outranks it.

Found by the outside check of the promises, in the review of `c04ea8f6`.

## Cause

An edit's footprint had the ids of the operations that never ran, but only the windows of those that did.

## Fix

The footprint also has the calls as the failed operation and the later ones would have left them (`Draft.wanted`). An edit now says in which format it was
logged, and one from an older log gets its former reason (`Format7Reasons`).

## Test

`BerthPlanTest.heldOutranksAnOperationThatFailsBeforeTheHeldWindowIsReached`, and `Format7ReasonsTest`.

## Cost

Disk format 8 marks an edit's timestamps differently, in the same number of bytes.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
