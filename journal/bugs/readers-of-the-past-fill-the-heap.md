# Many readers of a large past state ended the server

## How it showed

200 readers of past states of one 15 MB plan ended a server with 1 GiB, and none of them was served. A burst of 200 diffs did the same. A token that may only read was enough.

Found by an independent test at the limits.

## Cause

Up to 1,024 scans ran at once on each lane, and took turns page by page. Each kept the base that it had found, uncharged, while its next page waited behind all the others. Two further copies were uncharged: a finished state that waited for its client's next try, and the first state of a diff while the second was read.

## Fix

Scans take turns as wholes, two to four at a time and board by board, through the queue that their pages used before. A waiting result is charged to the room for copies, or dropped. A request of several steps is charged for each answer that it keeps.

Remembering only the base's ordinal was considered. It bounds the memory too, but 200 scans that share the pages still all finish late.

## Test

`GreedyReadersTest.pastStatesAndDiffsOfALargeBoard`.

## Cost

A few slow replays now make the lane's other readers of the past wait. They no longer take the pages of watchers, feeds and plain histories.
