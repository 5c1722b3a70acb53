# A watch heard nothing while the survivors of a loss could not meet

## How it showed

A loss was accepted while the two survivors could not reach each other. A watch that began then was accepted, and got neither a snapshot nor `stalled` until the link was mended (P53).

Found by a tester who attacked other fixes, on real servers.

## Cause

A survivor shows nothing before the first view of the new era, and its watchers were not told its status either.

## Fix

They are told `stalled` meanwhile. The snapshot and `live` follow that view.

## Test

`QuorumLossRecoveryTest.aWatchIsToldOfAStallWhileTheSurvivorsCannotFormTheirFirstView`.

## Cost

None.

## The attempt to break it

A tester tried 21 early, late, resumed and local watches on real servers. Each got `stalled`, and later a snapshot and `live`.
The random simulation found, in two seeds of 10,000, that a `local` watch of a replica that had yet to receive its board was now told `stalled` under an empty name. Such a watcher is told nothing, as before (`WatchTest.noWatcherIsToldOfAStallUnderAnEmptyName`).
