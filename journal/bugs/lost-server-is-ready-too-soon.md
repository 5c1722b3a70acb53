# A server whose copy had been declared lost was ready while the survivor had the only one

## How it showed

After `accept-loss`, a server came back with a disk that was not empty, as after damage or from an old image. `/readyz` was 200 at once, though the board had one copy, so a roll of the disks could take that one.

Found by a reviewer who tried to break [an earlier fix](empty-server-is-ready.md#the-attempt-to-break-it).

## Cause

[Readiness](empty-server-is-ready.md) waited for boards with too few copies only on a new disk.

## Fix

A server also waits for such a board if it has a replica or a tombstone of it. An excerpt of the directory has every such board whose copy on that server was declared lost.

## Test

`ReadinessTest.aServerWhoseCopyWasDeclaredLostWaitsUntilTheBoardHasGrownAgain` and `aServerWithAnExcerptIsNotReadyForAMomentIfAnotherBoardLacksCopiesToo`.

## Cost

The former holders of a board are not ready while it cannot grow again.
