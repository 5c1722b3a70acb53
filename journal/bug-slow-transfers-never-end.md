# Transfers that were only slow were begun again for ever

## How it showed

A lagging member returned just as its boards' sequencer died. At a round trip of 100 ms with 5% loss, none of 150 boards worked three minutes later.
A wiped server behind a link of 4 Mbit/s received four times the size of its boards, and joined 9 of 64.

## Cause

A response had 5 s. All responses share the donor's disk and the link, so once they took longer together, every one was late, was dropped, and was asked for again.

## Fix

A response has no deadline. The receiver sends a `Reminder` every 5 s, which a donor answers only if it has dropped the fetch. The receiver tries another donor only when
this one is suspected, or has sent nothing for any group during a wait that doubles each time. It does not count the time that its own disk takes.

## Test

`ManyFlushesAtOnceTest`, and `SlowTransferTest.anEntryThatTakesLongerThanAnyTimeoutArrives`.

## Cost

A receiver stays with a slow donor for as long as that sends anything, even if another would be faster.

## What is left

A suspicion still ends a transfer, and a snapshot then starts again from its first byte. So a library application whose `snapshot` blocks its server for longer than
the failure detector waits may never deliver one, and has to implement `openSnapshot`. This was argued, and not reproduced.
