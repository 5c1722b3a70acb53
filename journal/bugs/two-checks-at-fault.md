# Two seeds failed through faults of their checks

## How it showed

Simulator seed 9961905 failed with "erased itself, though on the roster", and both scenarios of `DivergedDirectoryTest` failed on seed 35.

Found by the long runs of fresh seeds, and traced to the checks by the review of `c04ea8f6`.

## Cause

In the first, a replica learned that it was declared lost and retired in one turn, lost power, and rightly finished the erasure after its restart.
`InstalledRosters` noted such knowledge only at the end of a turn, when that replica was gone. In the second, an edit of the directory was still in flight when
the test corrupted a replica, which was found out before any mirror had copied it, so the test did not reach its path.

## Fix

The checker also notes the knowledge when a replica that was declared lost retires. The scenarios let the directory come to rest first. Their assertions are
unchanged.

## Test

`./tessera simulate --seed 9961905`, and `DivergedDirectoryTest` with `-Dtessera.seed=35`.

## Cost

None.

## The attempt to break it

Both changes were reviewed. The checker takes its note only after the rule has been checked, and only for a replica that was really declared lost. The scenarios keep
their assertions, including the one that shows that a mirror was mended.
