# Readers of history ran a server out of memory

## How it showed

One frame of 8,000 `history` requests killed a server, and so did 1,500 watchers that resumed together.

Found by the review of `c04ea8f6`.

## Cause

Every read began at once, and gathered a page of over 1 MiB that nothing counted, even after its request had timed out or its watch was cancelled.

## Fix

`HistoryBudget` limits the pages under way on the whole server. The other reads wait, and their boards take turns. A cancelled watch leaves the queue, and a request is refused after 3 s in it. Watchers' backlogs share a budget, and one that does not fit is read from the history instead.

## Test

`ReaderBudgetTest.requestsAndWatchersReadFewPagesAtATimeAndAllAreServed`, and the three after it.

## Cost

A crowd of watchers catches up a few at a time.

## What is left

Readers of one board share its turns, whatever their subjects.

## The attempt to break it

A reader sent frames of 4,000 `history` requests for four boards, over nine connections to two members and a non-member, and read only three of them. With 400 MiB all servers lived, and another board's edits and history were served. One of 35 reads of a flooded board was refused.
