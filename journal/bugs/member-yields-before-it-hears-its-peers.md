# A member of a working side gave way because it heard the survivor before its own peers

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

When a partition healed, a member of the working side heard from an unedited survivor 40 ms before it heard from one of its own peers. It set its copy aside at once.
The others won their contest, but had no majority left with which to overtake. The side's confirmed edits remained only in the copies that were set aside (P2).

Found by the random simulator, in seed 30000200026.

## Cause

A replica contested only if a majority of its side was alive at the moment when it first heard of the forced chain. Links come back in any order, and to yield cannot be undone.

## Fix

A replica whose side could have a majority without the forced side's servers waits up to 1 s for it (`Contest`). It serves nobody meanwhile, and asks nothing, so [a side that cannot overtake](move-under-way-at-a-mistaken-loss.md) still stops no survivor.

## Test

`ContestTest.aMemberThatHearsTheSurvivorJustBeforeItsPeerDoesNotYield`.

## Cost

A server that was declared lost, and returns alone without having restarted, sets its copies aside and rejoins up to 1 s later. No format changes.

## The attempt to break it

A tester played random stories with three sides, restarts and different orders of healing on real servers, and found nothing that was due to this fix.
