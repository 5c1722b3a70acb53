# A replica that was already outranked never gave way to a side of its own era

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

The directory had three sides in turn, and the first and the last were in one era. The first side's only replica heard of the second side, and stopped serving. When it then heard of the last one, nothing happened.
It stayed stalled, its server stayed listed as down, and no roster could grow onto that server.

Found by the random runs with rival sides, in seed 40010823 of the simulator.

## Cause

A replica does not yield within its own era. It tells the later side, which then moves to a new era. It does so at most once a second, and dropped a roster that it had heard of during the pause.
An outranked replica tells its peers once a second, and so is always in such a pause.

## Fix

The roster is kept until its servers have been told (`RivalChains`).

## Test

`RivalSidesTest.aReplicaThatIsAlreadyOutrankedStillTellsALaterSideOfItsOwnEra`.

## Cost

None.
