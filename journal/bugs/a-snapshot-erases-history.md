# A peer's snapshot erased edits that no peer had

## How it showed

A replica that took a peer's snapshot dropped its edits since its last checkpoint, or all of them if it had none or was importing. If its peers lacked them, they were gone.

The project's documents admitted it, and a review of them listed it as a loss.

## Cause

Edits after a checkpoint may have wrong hashes if the replica has diverged, so `EditHistory` replaced them by its peers', without knowing that they had any.

## Fix

They stay on the disk. The peers' edits are still preferred, but if all peers lack them, the replica takes its own back (`EditHistory.salvage`).
It does not if it knows that it had diverged, or if the snapshot follows an accepted loss. After a loss it keeps what precedes both its checkpoint and the board's first jump.

## Cost

Edits may be on a disk twice until a merge. If a replica diverged unnoticed, or restarts during the copy, and no peer has those edits, its own hashes for them are served.
A restored board begins with a jump, so a survivor of its loss that needs a snapshot still copies its whole history anew.

## Test

`HistoryHandoverTest.aPeersSnapshotLeavesTheEditsThatNoPeerHas`.
