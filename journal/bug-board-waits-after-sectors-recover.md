# A board stayed catching up after all its sectors had recovered

## How it showed

At `8ffad919`, `testing/sim/scenarios --seeds 1 --only 'RecoveredSectorsTest#anySectorsMayFail'` fails. Two members take back set-aside copies, and the board then refuses edits as `catching_up` for the remaining minute. `d3d4c27b` passes on seeds 1 to 60, so this may be a regression.

## Cause

It has not been traced. Undoing any one of eight recent commits left the failure as it was.

## What is left

**It is not fixed.** The deposit of proofs with slow peers came back after that commit, and changes the run. That the seed passes now therefore proves nothing.
