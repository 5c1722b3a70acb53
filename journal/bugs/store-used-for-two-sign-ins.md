# A store that was used twice hung, or mixed two users' edits

## How it showed

A page gave one `indexedDbStore()` to two calls of `connect`. With Web Locks the second never ended. Without them, Ada's edits were applied again as Ben's.

Found by an independent test that built an application on the client, in Chromium.

## Cause

The object had one shelf and one lock, whoever loaded it, and the rows of a tab's earlier shelves were taken without a look at their subject.

## Fix

Each client gets its own shelf (`Store.forClient`), and takes only rows of its subject.

## Cost

None.

## Test

`tabs.test.ts`: "is not sent by the next user of the same store", and its random stories.
