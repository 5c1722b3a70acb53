# Two replaced servers and an old disk pass for the whole roster

This bug is open.

## How it showed

On a board of D, E and F, first E and then F was frozen, and replaced by an empty server that caught up. D then went back to a disk from before both replacements, and was cut off together with the two first processes, which ignored their peers' notices.
Those three installed a view of their own, beside that of the two successors. Only one disk was old, and each lost one had been flushed again, so this is within the [assumption about disks](../docs/promises.md).

Found by a second reader of the changed tests, in the simulator.

## Cause

Only D and the successor of E had logged [the admission](bug-replaced-server-forks-the-board.md) of F's successor. D has forgotten it, and E's first process never knew it, so F's first process counts as proven.
E's first process rightly counts as not intact, but it completes the whole roster, for which two intact members are enough. That rule bears one lost disk or one old disk of three, and here it meets both.

## Fix

There is none yet. One was tried: a process that calls itself proven, but whose log was replaced, no longer counted as present. That stalled one of 1,500 random seeds with replaced servers for good (11810), which passes without it.
A rightful successor looks just the same once its predecessor has been proposed again, and its board would wait for the operator whenever another member then restarted. That is far more likely than this fork, so the change was not kept.

## Test

`ReplacedServerTest.twoFirstProcessesMakeNoQuorumWithAnOldDisk` is expected to fail. Three scenarios beside it show that the board is safe with only one first process, with first processes that heed notices,
and with an old disk on a successor that had caught up.

## Cost

None.

## What is left

Real servers heed notices. E's first process stops as soon as it greets F's, if the directory had listed E's successor before F was frozen. The fork therefore also needs a directory that was down or out of reach at that time.
To rule it out, make sure that a replaced machine is off before any server is started from an old disk.
