# A proposal from a stale member made a good log count as lost

## How it showed

A member was frozen just as it saw a server come back with an empty disk. That server was wiped again, and rejoined. The member woke and proposed a view before it missed anyone.
The good log on that server then counted as lost until its next flush. If the board lost its permitted number of other disks first, it waited for `accept-loss`, although no edit was missing.
Random seed 21756000 showed it, with a replaced process as the stale member, and a learner that had erased itself.

Found by the random simulator.

## Cause

A proposal admits each empty log that it invites, and the admission discounts every other log of that name. The coordinator left out a process whose promise was below a rival's admission, but only if it knew of that admission.

## Fix

An empty log is admitted only if its promise has reached that of every invited member (`CoordinatingPhase.admit`). A stale coordinator learns the others' promises before it can make a proposal that they accept, and the dead process's promise stays behind.

## Test

`ReplacedServerTest.aMemberThatWakesDoesNotAdmitALogThatWasWipedWhileItSlept`.

## Cost

A server with an empty disk that arrives during a view change, or after one has failed, may be admitted by the next one.
