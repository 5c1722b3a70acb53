# Two replaced servers and an old disk passed for the whole roster

## How it showed

On a board of D, E and F, first E and then F was frozen, and replaced by an empty server that caught up. D then went back to a disk from before both replacements, and was cut off together with the two first processes, which ignored their peers' notices.
Those three installed a view of their own, beside that of the two successors. Only one disk was old, and each lost one had been flushed again, so this is within the [assumption about disks](../docs/promises.md).

Found by a second reader of the changed tests, in the simulator.

## Cause

Only D and the successor of E had logged [the admission](bug-replaced-server-forks-the-board.md) of F's successor. D has forgotten it, and E's first process never knew it, so F's first process counts as proven.
E's first process rightly counts as not intact, but it completes the whole roster, for which two intact members are enough. That rule bears one lost disk or one old disk of three, and here it meets both.

On real servers it also needs a directory that is down or out of reach during both replacements, since a first process otherwise stops at its first greeting.

## Fix

A process that calls itself proven, but whose log was replaced, no longer completes the whole roster (`GroupPeers.ruleMetBy`). The other quorum rules never counted it.

## Test

`ReplacedServerTest.twoFirstProcessesMakeNoQuorumWithAnOldDisk`. Three scenarios beside it show that the board is safe with only one first process, with first processes that heed notices,
and with an old disk on a successor that had caught up.

## Cost

A rightful successor looks just the same once its predecessor has been proposed again. If another member restarts before the successor's next flush, the board now waits, and `status` names the successor.
Restarting that, or `vouch` for the other member, ends the wait. The three members cannot tell this case from the fork, so one of the two had to be accepted, and a wait is the lesser harm.
`ReplacedServerTest.aFirstProcessThatWakesAsAnotherMemberRestartsDoesNotStopTheBoard` is expected to fail.

One of 1,500 random seeds with replaced servers met that wait (11810); most of their first processes ignore the notices that stop real ones.
The simulated operator now restarts a discounted successor for which a board still waits 20 s after the faults have ended. The limit of a minute for the recovery is unchanged.
