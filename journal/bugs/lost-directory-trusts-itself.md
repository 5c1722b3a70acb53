# A directory that was declared lost went on after ten seconds

## How it showed

An independent reading of the journal led to a test on real servers. Two of three were killed and declared lost, and started again while the survivor was paused. They served in the ended era, outranked the survivor, and booked a berth twice.

## Cause

[A restarted member of the directory](../decisions/restart-together.md) used its proof unless it had been fenced within 10 s. Silence proves nothing.

## Fix

The timer is gone. Such members wait for a proven peer or a `vouch`.

## Test

`RestartTogetherTest.aDirectoryThatWasDeclaredLostDoesNotGoOnBesideASuccessorThatIsPaused`. Half of the random runs with rival sides now restart servers without a reboot.

## Cost

If a majority of the directory restarts together beside a dead member, the directory and those servers' boards wait for one `vouch`. In a cluster of three, that is any joint restart beside a dead server.
