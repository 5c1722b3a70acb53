# A board stalled when its sequencer died just after it had changed the roster

## How it showed

The sequencer of a board that had grown to four was being stopped. It installed the roster, passed its token on and died, and its notices of the installation were lost.
The other three were all up, and refused edits until it came back.

Found by the random simulator, in an attempt to break [an earlier fix](stalled-newcomer.md#the-attempt-to-break-it).

## Cause

Since [a roster can be withdrawn](stalled-newcomer.md), only its coordinator concludes that a view which changes the roster is installed. The member that took the token waited to hear that.
Nobody asked for a new view, because the sequencer was alive and reached a majority.

## Fix

The token is passed only in an installed view, so a pass in the log counts as the coordinator's word (`SafeTracker`).

## Test

`RosterChangeTest.aMemberThatIsPassedTheTokenGoesOnThoughNobodyHeardThatTheRosterIsInstalled`.

## Cost

None.
