# A subject's stalled boards delayed its healthy ones

## How it showed

When thousands of stalled boards held a subject's share of the admission window, each of its healthy boards took one edit at a time, and the rest were refused after half of their timeouts (P9).
A lone edit that had found the window full also went on waiting for a slow multi-board edit of its board, after the window had emptied.

Who found it was not recorded: it was already a known limit at `c04ea8f6`.

## Cause

Beyond a subject's share, only an idle board had room. A waiting edit looked for room again only when its own board answered, or was sent another edit.

## Fix

A board that answers such edits within 50 ms may have more of them open, up to a weight of 64, and one late answer ends that (`AdmissionWindow`). An overloaded server answers later, so its window stays as tight as before.
Blocked edits also look for room every 50 ms.

## Test

`AdmissionQueueTest.aSubjectsThousandsOfStalledBoardsDoNotHoldUpItsHealthyOne` and `aLoneEditThatWaitedForTheWindowDoesNotGoOnWaitingForASlowEdit`.

## Cost

While any edit is blocked, the server visits the boards with open edits 20 times a second. A board whose edits take over 50 ms gains nothing from the first rule.

## The attempt to break it

This was judged by reading, and nothing was found. A subject whose boards answer promptly and then stall can have a weight of about 64 open on each, where it had one edit. That excess takes nothing from other subjects' share of the window,
and the gateway's limit on requests in flight bounds its memory.
