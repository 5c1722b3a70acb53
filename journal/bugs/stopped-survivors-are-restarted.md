# The systemd unit restarted survivors that had stopped for a restore

## How it showed

Survivors of a cluster that had lost its directory met the restored cluster, and stopped. Restarted by the rules of the shipped unit, they confirmed edits for 30 s of every 35, which the restored boards lacked (P2, P3).

Found by a tester of the operator's tools, on real servers.

## Cause

`ClusterCheck` ended the process with status 1, which the unit takes for a failure that another start may mend. Each start gave the server's own directory another 30 s to answer.

## Fix

It ends with status 2, as [a reclaimed seed](wrong-cluster-reclaims-the-seeds.md) does, and the unit leaves it stopped.

## Test

`WhichClusterTest.survivorsThatMetTheNewSeedsBeforeTheRestoreStopForGood` checks which way the server ends.

## Cost

Servers that a trial restore has stopped must be started by hand. The verdict is not written to the disk, so that they can be. A survivor that is started again, as by a reboot, therefore serves [until it has met the new seeds once more](survivors-after-a-restore.md#what-is-left), and for up to 30 s after that.

## The attempt to break it

A tester saw each survivor exit once, with status 2. No healthy server stopped when seeds were wiped, reused for another cluster, or replaced.
