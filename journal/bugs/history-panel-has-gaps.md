# The page's history left out edits

## How it showed

After six large imports and four small edits, the panel listed 10, 5, 4, 3, 2, 1.

Found by a tester of the clients, on real servers.

## Cause

`useHistory` asked for one page, and took it for complete. A page holds only about 1 MiB. Any failure gave an empty list, even if only the oldest edits were gone, and nothing was tried again.

## Fix

It pages until it reaches the edits that the watch has brought. If the oldest are gone, it finds the first that is kept by bisection. Other failures are tried again after 2 s. What was fetched before
a snapshot is no longer joined to what came after it. The Java client's search of the history already paged.

## Test

`web/client/test/react.test.tsx`, "a history of edits from before the board was opened".

## Cost

A history of large edits takes more requests.

## The attempt to break it

In a browser, 136 edits of 5 MB in all were listed without a gap across paging, a partition and a reload.
