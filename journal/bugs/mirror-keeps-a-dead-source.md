# A mirror stayed with a source that would never feed it

## How it showed

After the directory had left every server that a mirror listed for it, that mirror never advanced again. Its server was not ready, or was listed as down, and boards that needed it did not grow.
The [random runs with rival sides](../../testing/sim/README.md#rival-sides) showed two ways to that, and neither needs a rival.

Found by the random simulator, in its runs with rival sides.

## Cause

1. A watch that stalls says so once. If all other sources were being avoided just then, it was kept, and a second later it counted as the best source again.
2. The last resort is a watch of the seeds' mirrors, in an order that rotates. But a watch prefers a server that is known to be alive, so two stale servers always chose each other.

## Fix

A watch that is still stalled is begun anew when its source is no longer avoided. While the directory seems to have moved, each seed in turn is the only choice (`MirrorSubscriber`).

## Test

`RivalSidesTest.aServerWhoseRebuiltDirectoryIsOverruledFollowsTheOtherOne` and `twoFormerMembersOfTheDirectoryDoNotOnlyWatchEachOther`. Of the seeds 1 to 4, the first fails without its fix on 4, and the second on all but 2.

## Cost

While the directory is stalled, a server that watches it renews that watch once a second.
