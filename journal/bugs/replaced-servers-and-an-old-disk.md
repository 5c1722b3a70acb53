# Two replaced servers and an old disk passed for the whole roster

The fork that this fix left is closed by [a later decision](../decisions/replacement-is-final.md), which replaces rules 2 to 4 below.

## How it showed

On a board of D, E and F, first E and then F was frozen, and replaced by an empty server that caught up. D then went back to a disk from before both replacements, and was cut off together with the two first processes, which ignored their peers' notices.
Those three installed a view of their own, beside that of the two successors. Only one disk was old, and each lost one had been flushed again, so this is within the [assumption about disks](../../testing/torture/promises.md).

Found by a second reader of the changed tests, in the simulator.

## Cause

Only D and the successor of E had logged [the admission](replaced-server-forks-the-board.md) of F's successor. D has forgotten it, and E's first process never knew it, so F's first process counts as proven.
E's first process rightly counts as not intact, but it completes the whole roster, for which two intact members are enough. That rule bears one lost disk or one old disk of three, and here it meets both.

On real servers it also needs a directory that is down or out of reach during both replacements, since a first process otherwise stops at its first greeting.

## Fix

A log is *supplanted* if another log may have been a member in its name since its last flush (`Admissions.isSupplanted`). No quorum rule counts it, and now it does not complete the whole roster either.

1. The recheck lists the admissions of logs that the view is about to carry out, and each member logs that list before it answers. Members pass it on with the admissions.
   So the quorum that lets a successor in knows that its predecessor is supplanted, even if it never sees the view.
2. A supplanted process that calls itself proven has run beside its successor, and never completes the whole roster.
3. One that has restarted may also be the server itself, on a disk from before a wipe, which a board must bear. It takes part in a board's view changes once the coordinator's mirror lists it (`GroupPeers.isBarred`).
   The server itself registers at once. A replaced machine cannot while its successor objects, nor while it is cut off from the directory.
4. A mirror may be stale, and list a machine that had restarted and registered before it was replaced. So that process completes the whole roster only if the coordinator's mirror has caught up with the directory
   since the coordinator met the present process of every voter (`GroupPeers.completesWholeRoster`). The fork needs a voter that was started on an old disk after both replacements, so the directory's answer is later than those too.

In a roster of three, one of the two successors was admitted first, say E's, and D and F's first process then answered its recheck. Only D's disk is old, so F's first machine still knows that E's is supplanted, and says so in its report.
These rules only remove quorums, so no earlier argument depends on them.

At first the record was made only at the flush, and a machine that had restarted was always counted. The board then still forked if F froze between its report and its flush, or if E's first machine had restarted while it was cut off.
Two stricter versions had stopped boards for good. One acted on any admission, although [a stale proposal](stale-proposal-discounts-a-log.md) may admit a log that has been wiped since (seed 2513, one of 3,000).
The other never counted a restarted machine (20 of 4,824 seeds).
In place of the fourth rule, each member could log whom its mirror listed when the successor was admitted. That would change a format, and would fail if those mirrors were stale too.

## Test

`ReplacedServerTest.twoFirstProcessesMakeNoQuorumWithAnOldDisk`, and the scenarios that follow it, in which either first machine freezes, crashes or restarts.
The model `testing/spec/two-processes.pml` has the old disk and the restarts, and a broken variant for each of the four rules.

## Cost

A rightful successor looks just like a replaced process once its predecessor has been taken back, so a restart of another member then stops the group. [Another entry](dead-predecessor-is-taken-back.md) says when that happens.

A server on a disk from before a wipe rejoins its boards only after it has registered. If the directory is down, and another member of such a board fails or restarts, that board waits for the directory.
That breaks P108, and is accepted because the alternative is a fork. `ReplacedServerTest.aBoardBearsThatWhileTheDirectoryIsDown` is expected to fail, and `aBoardThatWaitsForTheDirectoryGoesOnOnceThatIsBack` shows that the wait ends.
The board also waits if the other member only crashes, however much later (`aBoardFailsOverToADiskFromBeforeAWipeWhileTheDirectoryIsDown`, also expected to fail). A working majority could safely take the process back without the directory, and that was tried.
But it then takes back a replaced machine that has restarted as well, which looks the same, and `aFirstMachineThatHasRestartedIsNotTakenBackBeforeItHasRegistered` ends in [a wait for the operator](dead-predecessor-is-taken-back.md). The wait for the directory ends by itself, so it was kept.
The fourth rule adds one barrier at the directory to such a recovery, which all boards of a server share. It also extends the wait to a server that had registered, but had not yet been flushed, when the directory went down.

An admission may have one more field (disk format 9 and wire 6), and a recheck carries admissions (wire 7). A view change that admits a new log takes one more sync.

## What is left

The fork remains if the first of the two replaced machines has restarted, and the directory cannot tell it from the server itself:

- The group is the directory, which may need that member before anybody can register. Boards on the same machines then follow it.
- The first machines reach a working directory that lists the first of them. Either its successor has not registered, because it is cut off from the directory or that has only just returned,
  or the directory cannot reach the successors, and has given the names back.

`ReplacedServerTest.norDoTheyInTheDirectoryIfTheFirstHadRestartedWhileItWasCutOff` and `norDoTheyIfBothHadRestartedAndHaveTheDirectoryOnTheirSide` are expected to fail, and the model's `RESTARTED_IS_LISTED` shows the same.
To rule it out, make sure that a replaced machine is off before any server is started from an old disk.

No quorum rule can fix this. Let E be wiped and rejoin, and copy D's disk then. In one run, E goes back to its disk from before the wipe, and D restarts. That is one old disk, so the group must go on (P11 and P12).
In the other, that disk is in E's first machine, F is replaced too, and D goes back to the copy. The three that meet have the same disks in both runs, and receive the same messages.
Only a clock could tell whether E's process began before its successor was admitted, and it may as well have begun later. `theDirectoryBearsADiskFromBeforeAWipeWhileAnotherMemberRestarts` and `soDoesABoard` are the first run.

## The attempt to break it

A tester found the case of the restarted first machine, on real servers. It also means that restarting a supplanted process gives up some of this protection, so the other machine must be off first.

Another ran 30 rounds of wipes, restarts and pauses on the first version of the rule, with never two processes of one name. No board stopped, and folders of disk format 8 were read.

A third attacked the first three rules on real servers, and forked a board with a first machine that had restarted and registered just before the directory went down. Every mirror went on listing it.
That led to the fourth rule, and to `norDoTheyIfTheFirstHadRestartedAndRegisteredBeforeTheDirectoryWentDown`. The same tester showed the wait for the directory, and [a fault in the wait for a report](dead-predecessor-is-taken-back.md#the-attempt-to-break-it).
