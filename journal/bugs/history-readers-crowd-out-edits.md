# One reader of history stopped other subjects' edits at its server

## How it showed

A token that could only read one board sent 4,000 `history` requests a second to a server with a heap of 4 GiB. Of another subject's 16 edits of another board through that server, 15 were refused or timed out (P122).

Found by the outside check of the promises, on real servers.

## Cause

`HistoryBudget` bounded the pages under way by the heap alone, which allowed 85 of 1 MiB each. They are decoded on the thread that also orders edits.

## Fix

At most four pages are read at a time, whatever the heap. Boards still take turns.

## Test

`HistoryBudgetTest`.

## Cost

Many watchers that resume at once on a slow disk catch up more slowly.

## The attempt to break it

About 6,700 requests for history amid deletions, wipes, cuts and a pause on real servers all ended, with the right pages.
