# An idle board could keep a full disk full for ever

## How it showed

In the simulator, after a restart of all three servers, a bit of an idle board's log flipped on a follower whose disk then filled.
That server never freed a segment again, although both of its peers were up. By reading, a board whose log is larger than the reserve does the same without any damage.

## Cause

The last hash that the follower had been sent was from before the last delivery, so its state was not confirmed, and it could make no checkpoint.
A member with a full disk cannot log a comparison of hashes. It could only copy its log forward, and that copy failed.

## Fix

A member whose disk is full is sent the latest hash once, even by an idle group (`StabilityTracker`).

If no peer can confirm the state, the log is copied with its damage. A piece that cannot be read becomes a frame that says so (`LOST_PIECE`), and recovery treats that as it would have treated the original:
the ledger ends there, and the replica is not intact. It keeps its latest promise and roster. Only a full disk does this, since a failed read may succeed later. A replica that has met damage makes a checkpoint as soon as its state is confirmed.
Writing the unconfirmed state instead would give a wrong state a second vote.

## Test

`PinnedLogTest`, `DamagedCopyTest`.

## Cost

One lazy report for each group when a server's disk fills, and eight bytes for each member of a view. A new kind of frame in disk format 9.

## What is left

A copy or a checkpoint frees nothing until it is complete, so one of over 40 MiB does not fit the reserve. The server then refuses edits until room is made, or until the board's state is confirmed and its checkpoint is smaller than that.
`DamagedCopyTest.aLedgerThatIsLargerThanTheReserveIsMoved` shows it.
Two fixes were considered, and neither was built. A reserve that grows with the largest ledger would make every server with large boards refuse edits earlier, and would still fail where several large ledgers overlap.
Moving only the frames in the oldest segment needs a base that mixes copied frames with frames in place, whereas the index, the reader and recovery all rely on a ledger's frames being in order.
