# A returning or slow receiver filled its donors' memory

## How it showed

Three of five servers were cut off while 3,000 boards each took an edit of 240 KB. When they returned, both healthy servers ended with `OutOfMemoryError`.
With less to send, or with one snapshot of over 30 MiB on a slow link, the donors lived but refused every board as `overloaded` until the transfer ended.

Found by the review of `c04ea8f6`.

## Cause

A donor read the response to every fetch at once, and exempted those of flushes and gap repairs from its limit. The queued responses also counted in the
budget that decides whether a group may take a message.

## Fix

A fetch waits in the server's `DonationQueue`, and its response is read only when there is memory for it. Each receiver has its own queue and share, and may always
have one response. Snapshots that are larger than a share take one of two slots, at most one for each receiver. A response that has begun waits only for the disk and
the link, so no view change can deadlock on the bound. Responses no longer count against other groups, and a receiver that gives up cancels its fetch.

The receiver has a bound as well: while 20 MiB of what it fetched wait for its disk, it declines further responses, and asks for them again after the sync.

## Test

`SlowTransferTest` and `DonationQueueTest`.

## Cost

Two new messages on the wire. A donor sends a receiver one large snapshot at a time.

## What is left

The bound is 10 MiB, plus one response for each receiver, plus two large snapshots, each of which is held whole. Two slow receivers of large snapshots
make a third wait for its own, or use another donor. A receiver also holds each snapshot whole.

## The attempt to break it

The queue, the reminders and the cancellations were read for a ticket that is never closed and for a wait in a circle. None was found.

`SlowTransferTest` failed on some seeds, where a donor held about 8,400 bytes against the test's 8,192. Some 4,600 were two responses to one receiver, and the rest the entries of new views and of hash comparisons.
The receiver had a snapshot in a slot for large ones, and beside it the one ordinary response that it may always have. Now a snapshot that is within the limit counts as that one response while memory is short (`DonationQueue`).
It can then hold up its receiver's other groups, for as long as 10 MiB take. The test keeps its limit.
