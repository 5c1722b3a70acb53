# A replaced process made a majority of a later roster

## How it showed

This was found in the attempt to break [the fix for replaced servers](replaced-server-forks-the-board.md), in 2 of 3,200 random runs that mixed replacements with interrupted roster changes.
One server is replaced while it is frozen, a second is cut off, and the roster changes twice or more without them. Later the first process and the second server meet,
and hear of the latest roster from the directory or from a tombstone. They are a majority of it, form a view, and log other entries than the rest of the group.
That takes one lost disk, and the same holds for the directory's own group.

Found by the random simulator, in an attempt to break [an earlier fix](replaced-server-forks-the-board.md#the-attempt-to-break-it).

## Cause

The argument for admissions goes from each roster to the next, and assumes that a flush carries them along. But a replica accepts an installed roster from any source, however many it has missed.
The servers that had logged the admission had left the roster, or were on the other side.

## Fix

A replica records the epoch of the roster in its last flush, together with its admissions, and reports it (`Standing.flushedEpoch`).
Each quorum rule for recovery needs one report with at least the epoch of the roster that it is judged by (`QuorumRule`). That member has taken over the admissions of all earlier rosters.

No rightful quorum is refused. A majority was flushed to install the roster, and each rule already guarantees a good disk from every majority.
A log of disk format 7 or earlier passes the test until its first flush.

## Test

`ReplacedServerTest.theFirstProcessMakesNoMajorityOfALaterRosterWithAPeerThatOnlyHeardOfThatRoster` breaks promise 2 without the fix.
The model `two-processes.pml` has the rule too. Its variant `HEARSAY_SUFFICES` lacks it, and forks a roster that shrinks from five servers to three.

## Cost

One more number in the hard state (disk format 8), and in statuses and reports (wire 5).
If a majority of a group goes back to disks from before its latest roster change, which is outside the assumptions, the board now waits for `accept-loss`. Before, it went on and lost edits in silence.

## The attempt to break it

The rule was read against a member that was flushed into a joint view which was then passed over, learners that return, eras that overtake a rival, and logs of format 7. No way round it was found.
It leaves the number of states unchanged in each of the model's five earlier searches, so within their bounds it refuses no view that could be reached without it.
