# An idle board could keep a full disk full for ever

## How it showed

In the simulator, after a restart of all three servers, a bit of an idle board's log flipped on a follower whose disk then filled.
That server never freed a segment again, although both of its peers were up. By reading, a board whose log is larger than the reserve does the same without any damage.

## Cause

The last hash that the follower had been sent was from before the last delivery, so its state was not confirmed, and it could make no checkpoint.
A member with a full disk cannot log a comparison of hashes. It could only copy its log forward, and that copy failed.

## Fix

A member whose disk is full is sent the latest hash once, even by an idle group (`StabilityTracker`).

## Test

`PinnedLogTest.aBadBitInAnIdleBoardDoesNotKeepAFullDiskFull`.

## Cost

One lazy report for each group when a server's disk fills, and eight bytes for each member of a view.

## What is left

If no peer can confirm the state, because they are down or have moved on without the full member, a damaged log or one of over 40 MiB still cannot be moved.
The server then refuses edits until room is made, or its state is confirmed. `PinnedLogTest.norDoesItIfTheBoardsOtherServersAreDown` shows it.
Writing the unconfirmed state instead would give a wrong state a second vote.
