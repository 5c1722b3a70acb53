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

A member that is flushed records which admissions of logs its view has carried out, and passes that on with the admissions.
A process that calls itself proven, although another has since been a member in its name on another log, no longer completes the whole roster (`Admissions.isSupplanted`). The other quorum rules never counted it.

## Test

`ReplacedServerTest.twoFirstProcessesMakeNoQuorumWithAnOldDisk`. Three scenarios beside it show that the board is safe with only one first process, with first processes that heed notices,
and with an old disk on a successor that had caught up.

## Cost

A rightful successor looks just the same once its predecessor has been taken back. If another member restarts before the successor's next flush, the board now waits, and `status` names the successor.
Restarting that, or `vouch` for the other member, ends the wait. The three members cannot tell this case from the fork, so one of the two had to be accepted, and a wait is the lesser harm.
`ReplacedServerTest.aFirstProcessThatWakesAsAnotherMemberRestartsDoesNotStopTheBoard` is expected to fail.

One of 1,500 random seeds with replaced servers met that wait (11810); most of their first processes ignore the notices that stop real ones.
Such seeds fail. For a while the simulated operator restarted the successor, but a second reader found that this made the test weaker, and it was undone.
An admission may have one more field (disk format 9 and wire 6).

## What is left

If F's first process freezes in the instant between its report and its flush for the view that admits E's successor, none of the three knows that the admission was carried out, and the board still forks.
`ReplacedServerTest.norDoTheyIfTheSecondFrozeDuringTheAdmissionOfTheFirstSuccessor` is expected to fail. To rule it out, make sure that a replaced machine is off before any server is started from an old disk.

The first version of the fix covered that too, since it acted on any admission. But [a stale proposal](bug-stale-proposal-discounts-a-log.md) may admit a log that has been wiped since,
so ordinary wipes and restarts, with no second process at all, then stopped a board for good (simulator seed 2513, one of 3,000). That is far more likely than this fork, so that version was not kept.

The board also forks if E's first machine had restarted while it was cut off, since it then no longer calls itself proven. It has not joined either, so no notice stops it, even if the directory works.
`ReplacedServerTest.norDoTheyIfTheFirstHadRestartedWhileItWasCutOff` is expected to fail. To the others that machine is just a server on a disk from before a wipe, which is the one old disk that a board must bear.
A version that did not count it was tried, and stopped boards for good in 20 of 4,824 simulator seeds, so it was not kept. Two old disks of three meet here, D's and the one that E's first machine still has.

## The attempt to break it

A tester found the case of the restarted first machine, on real servers. It also means that a restart ends the wait under "Cost" only by giving up this protection, so the former machine must be off first.

Another ran 30 rounds of wipes, restarts and pauses on the final rule, with never two processes of one name. No board stopped, and folders of disk format 8 were read.
