# A `vouch` during a view change did nothing

## How it showed

At `b8cc03c0`, `./tessera simulate --seed 410029802` fails the check "a group waits for a supplanted log only until the remedy". A has a disk from before a wipe. The operator vouches for B and then for C, both commands succeed, and the directory still waits.

## Cause

The supplanted log only makes both other servers necessary.

1. The `vouch` for B lets C inherit its proof, and B proposes view 40.
2. The reports show that proposal 36 admitted another process of C. So C counts as merely intact, and B gives up.
3. The `vouch` for C arrives while the statuses of A and B still say `CHANGING`. `ProofHandover.passedNumber` [leaves such peers out](vouch-excuses-a-later-admission.md#cost), and returns 0.
4. A `vouch` through 0 excuses no admission, so nobody proposes again.

Seed 290231584 failed the same check earlier, and has not been traced.

## Options

| Option | Result |
| --- | --- |
| Use the last promise that each peer showed outside a view change. | Not built. It changes what a quorum counts, and so needs a search of `inherited-proof.pml`. |
| Answer at once, and let the replica take its number later. | Rejected by reading. The operator may start the server elsewhere after the answer, and [a later admission would be excused](vouch-excuses-a-later-admission.md). |
| Survey again within the command. | Rejected, since a survey beside a dead server takes up to two seconds. |
| **Repeat the `vouch` on the server, before it answers.** | Chosen. Each repetition is what a delayed order would have been. |

## Fix

`LocalStatusReporter.rescue` repeats the order every 50 ms while the board waits, for up to half a second. A replica keeps the highest number.
That also ends a second wait. If only the vouched server had heard the proposal to admit it, the first `vouch` was too low, but started the view change that raised the peers' promises.

## Tests

`VouchTest.itDoesSoEvenIfItsPeersAreChangingViews` and `itDoesSoEvenIfOnlyThatProcessHeardTheProposal`. Both fail without the repetition. The first now gives the order to the server, where it had called the replica.

## Cost

The command takes 50 ms longer, or half a second if its board goes on waiting. A view change that lasts longer than that still needs a second command.
With a timeout under two seconds, the command can now answer that its outcome is unknown although the order was taken.
