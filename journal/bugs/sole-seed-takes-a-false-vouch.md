# A sole seed took a `vouch` for a disk that it knew to be old

## How it showed

An independent test of recoveries found it on real servers. The seed started on an old disk without a reboot, and waited. `vouch` succeeded, although the guide says that it is refused, and a later board was then 404.

## Cause

A roster of one was exempt from the check of where its proof is, so that its disk could be moved. That check also covers a disk that is known to be old.

## Fix

A sole member now refuses. The operator puts the later disk back, or wipes the seed and rebuilds the directory from a mirror.
A sole survivor of `accept-loss` was exempt at first, since its old disk may be all that is left of the board. It can now be named as lost itself, and goes on in a new era, so no `seq` is used twice.

## Test

`SoleSeedProofTest.aDiskThatIsKnownToBeOldTakesNoVouchAndTheDirectoryIsRebuiltFromAMirror` and `SoleSurvivorTest.aSoleSurvivorTakesNoVouchForADiskThatItKnowsToBeOld`.

## Cost

None.

## What is left

`status` has since learned to name such a disk.
