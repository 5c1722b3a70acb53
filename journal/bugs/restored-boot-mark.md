# A folder that was restored with its boot mark passed for current

## How it showed

An independent test restored a data folder together with its files in `/dev/shm`, beside one member that lagged and one that was down. The old disk inherited the proof, and a confirmed edit was lost without any command. Only a sentence in the guide stood against that.

## Cause

The mark was trusted because it is in memory. But it is also a file, which a backup of the whole machine copies.

## Fix

The mark holds its own file's time of change. The kernel renews that time when any other program writes, links or replaces the file, and no program can set it. A mark whose time differs counts as blank.

The mark is now also believed when it speaks against a disk. A log that ends before it is an old copy, and each replica logs that. Such a replica takes no `vouch`, even after a reboot, and if it is its group's only member, it waits for one and does not answer alone.

## Tests

`MappedBootMarkTest.aMarkThatWasRestoredFromACopyIsBlank`, `VouchTest.aDiskThatItsMachineKnewToBeOldTakesNoVouchEvenAfterAReboot` and `SoleSeedProofTest`.

## Cost

Two reads of memory for each sync. A program that touches the mark's file costs the server its proof at the next restart.

## What is left

A virtual machine that is reverted together with its memory restores the kernel's times too, and even the running process. Beside a member that has been cut off since the snapshot, the two see exactly what they would see after a pause, which must not stop a board. No rule on those two servers can tell the cases apart.

A mark that `4ee577bd` wrote has no seal, and is believed once, so that a server keeps its proof through the upgrade.

A sole seed whose old disk comes with a reboot still answers alone. `SoleSeedProofTest` has that case as an expected failure.
