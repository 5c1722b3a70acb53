# `drain` ended while a move had just made the server a member

## How it showed

A server that was receiving a board was drained or removed. `status` showed no replicas on it, so the command said that it "may be stopped", although the board's members had admitted it.
A board that was being repaired would then have had two of four members, and no majority.

Found by a tester of the operator's tools, by reading the code, and reproduced in the simulator.

## Cause

`status` counted the rosters that the directory had recorded. Members admit a newcomer first and report it afterwards, up to 2 s later, and they may do so before they hear that the move is cancelled.

## Fix

In the survey behind `status`, a server also lists the working replicas that its copy of the directory does not have on it. It listed its learners already.
For a server that is drained or removed, those count as its replicas, unless their roster is older than the directory's. The count falls to zero when the learner is erased, or when the member has been reported and moved off.

## Test

`DrainTest.aServerIsNotShownAsEmptyWhileACancelledMoveHasMadeItAMember`.

## Cost

A drain may last until a cancelled move's learner has been erased, which takes a few seconds. No format changes.

## What is left

Nothing that is known. Two more cases were fixed later:

- Members that were cut off from the directory could begin a cancelled move after the count. A server that knows that it is drained now declines to join a roster, and it is cleared only once it says so.
  The test is `DrainTest.membersThatAreCutOffFromTheDirectoryAdmitNoServerThatWasShownAsEmpty`.
- The count missed a new member if the server that gathered the status lagged behind that member's copy of the directory. A server that is being emptied now lists at least one replica, if it has any.
  The test is `DrainTest.aMemberIsNotShownAsEmptyByAServerWhoseCopyOfTheDirectoryLags`.

## The attempt to break it

A tester showed that a drain now waited for a learner that never erased itself, because a dead member's last status still invited it. A learner now ignores that status once it sees the group at work without that member.
One that has logged the view that adds it still stays. The test is `DrainTest.aDrainDoesNotWaitForALearnerThatOnlyADeadMemberHasInvited`.
