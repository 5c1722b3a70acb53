# An idle board could keep a full disk full for ever

## How it showed

In the simulator, after a restart of all three servers, a bit of an idle board's log flipped on a follower whose disk then filled.
That server never freed a segment again, although both of its peers were up. By reading, a board whose log is larger than the reserve does the same without any damage.

Found by a reviewer who tried to break [an earlier fix](damaged-copy-pins-the-log.md#the-attempt-to-break-it).

## Cause

The last hash that the follower had been sent was from before the last delivery, so its state was not confirmed, and it could make no checkpoint.
A member with a full disk cannot log a comparison of hashes. It could only copy its log forward, and that copy failed.

## Fix

A member whose disk is full is sent the latest hash once, even by an idle group (`SafeTracker`).

If no peer can confirm the state, the log is copied with its damage. A piece that cannot be read becomes a frame that says so (`LOST_PIECE`), and recovery treats that as it would have treated the original:
the ledger ends there, and the replica is not intact. It keeps its latest promise and roster. Only a full disk does this, since a failed read may succeed later. A replica that has met damage makes a checkpoint as soon as its state is confirmed.
Writing the unconfirmed state instead would give a wrong state a second vote.

A copy or a checkpoint frees nothing until it is complete, so one of over 40 MiB did not fit the reserve. The reserve now grows with the largest ledger, and shrinks again with it (`SegmentAllocator`).

## Test

`PinnedLogTest`, `DamagedCopyTest`.

## Cost

One lazy report for each group when a server's disk fills, and eight bytes for each member of a view. A new kind of frame in disk format 9.
Availability: once a ledger has over 24 MiB, the server refuses edits earlier on a disk that fills, by about that ledger's size, and keeps that much less history.

## The attempt to break it

A copy with a lost piece has an earlier log with a later state, which `LogModelTest` was changed to allow. It does so only for a ledger that is reported as damaged, and only with a state that the ledger really had at that time or later.
`HardState` calls such a replica not intact, and a later promise is the safer one. The mirror and the copies that are set aside erase a ledger that cannot be read, so they never write a lost piece.
With `endAtLostPiece` left out of recovery, `LogModelTest` and two tests in `DamagedCopyTest` fail. With a lost piece that outlives the next base, `aCheckpointMendsTheCopy` fails.

The growing reserve stalled at first: `DamagedCopyTest.aLargeCheckpointIsMovedAsOftenAsTheDiskFills` failed on three of eight seeds. A burst could use up a segment before a creation failed, and neither the reserve nor the check before a move
counted the batches' padding. The move then began, did not fit, and held up every later write. Both now count the padding, and the reserve allows for that segment.

## What is left

The reserve held one ledger, and a segment is freed only when all ledgers that need it have moved. Each move also takes a little more than it frees. [A later fix](reserve-too-small-for-its-moves.md) covers both, and says what is left.
