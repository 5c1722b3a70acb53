# Transfers that were only slow were begun again for ever

## How it showed

A lagging member returned just as its boards' sequencer died. At a round trip of 100 ms with 5% loss, none of 150 boards worked three minutes later.
A wiped server behind a link of 4 Mbit/s received four times the size of its boards, and joined 9 of 64.

## Cause

A response had 5 s. All responses share the donor's disk and the link, so once they took longer together, every one was late, was dropped, and was asked for again.

## Fix

A response has no deadline. The receiver sends a `Reminder` every 5 s, which a donor answers only if it has dropped the fetch. The receiver tries another donor only when
this one is suspected, or has sent nothing for any group during a wait that doubles each time. It does not count the time that its own disk takes.

A suspicion threw a snapshot away as well, at both ends. After two attempts have ended so, the next ones go on until a server is gone.

## Test

`ManyFlushesAtOnceTest`, and the last two tests of `SlowTransferTest`.

## Cost

A receiver stays with a slow donor for as long as that sends anything, even if another would be faster. After two suspicions, a donor that has really crashed
is left only when the wait for it ends, or after 15 s.

## What is left

A change of a replica's membership phase still ends its transfer, and a snapshot then starts again from its first byte. So a flush whose only donor is suspected
more often than its snapshot takes does not end until the link improves.

## The attempt to break it

What is left above is real. `SlowTransferTest.aFlushGetsItsSnapshotThoughItsOnlyDonorIsCutOffMoreOftenThanItTakes` shows it, and is expected to fail. A fix needs snapshots that can be resumed in a later view change, and was not tried.
