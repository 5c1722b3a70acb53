# A `vouch` during a view change can do nothing

## How it showed

At `b8cc03c0`, `./tessera simulate --seed 410029802` fails the check "a group waits for a supplanted log only until the remedy". A has a disk from before a wipe. The operator vouches for B and then for C, both commands succeed, and the directory still waits.

## Cause

The supplanted log only makes both other servers necessary.

1. The `vouch` for B lets C inherit its proof, and B proposes view 40.
2. The reports show that proposal 36 admitted another process of C. So C counts as merely intact, and B gives up.
3. The `vouch` for C arrives while the statuses of A and B still say `CHANGING`. `ProofHandover.passedNumber` [leaves such peers out](vouch-excuses-a-later-admission.md#cost), and returns 0.
4. A `vouch` through 0 excuses no admission, so nobody proposes again.

Seed 290231584 failed the same check earlier, and has not been traced.

## What is left

It is not fixed. Nothing is lost, and a second `vouch` ends the wait in `VouchTest.itDoesSoEvenIfItsPeersAreChangingViews`.

The command could wait for the view change to end. Or the replica could use the last promise that each peer's process showed outside a view change, which was 37 here and would have been enough. That changes what a quorum counts, so it needs a search of `inherited-proof.pml` first.
