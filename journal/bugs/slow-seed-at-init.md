# A seed that was slow during `init` lost the directory

## How it showed

A seed stood still for a second between the founding and its registration. The directory then moved to a server that was no seed,
although the guide says that it starts on the seeds. No data was lost, but tests that rely on its place failed now and then.

Found by the review of `c04ea8f6`.

## Cause

`RebalancePlanner.mayStay` takes a server without a cell for drained. A seed that has not registered has no cell either.

## Fix

The `Rebalancer` does not nominate the directory for a review while one of its members has not registered. It waits for
`--replace-after`, as for a server that is down. The planner itself is unchanged, so old logs replay as before.

## Test

`ClusterFoundingTest.theDirectoryStaysOnASeedThatIsSlowToRegister`, and `aSeedThatDiesBeforeItRegistersIsReplacedInTheEnd` for the limit.

## Cost

If a seed dies for good within that moment, `init` does not succeed until the seed is back or `--replace-after` has passed.

## The attempt to break it

The change was read, and its tests were run on 20 seeds. Nothing was found, and no other case was tried.
