# A server that came back to a roster did not discount its first process

## How it showed

This was found in the attempt to break [the fix for replaced servers](replaced-server-forks-the-board.md), by reading, and then shown in the simulator.
A server freezes, is drained, and is started again on an empty machine. Later it is added to the board again, and the first attempt at that fails half way.
When the first process wakes, it makes a majority with one peer, and its successor makes one with the other. The two sides log different entries at one position.

Found by a reviewer who tried to break [an earlier fix](replaced-server-forks-the-board.md#the-attempt-to-break-it).

## Cause

The successor was flushed into the view of the failed attempt, and so called itself proven. The members passed that view over, and forgot the successor's admission,
because they keep none for a server outside the roster. The second attempt admitted nobody, since a proven process needs no admission.
Only the successor's own report could have restored it, and a view change does not wait for a learner's report.

## Fix

A learner counts as not intact, whatever it says (`GroupPeers.judge`). Every proposal that may add a server to the roster therefore admits its process and its log.

## Test

`ReplacedServerTest.aSuccessorThatLeftTheRosterAndCameBackAtTheSecondAttemptStillDiscountsTheFirstProcess` breaks promise 2 without the fix.

## Cost

None. A learner counted in no quorum before, either.
