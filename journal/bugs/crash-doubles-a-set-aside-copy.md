# A crash doubled a copy that was being set aside

## How it showed

`SetAsideTest.aCrashAsTheReplicaIsErasedLosesNeitherTheReplicaNorItsCopy` found two copies on seed 3, once a copy's two descriptions lay in different batches. Nothing was lost.

## Cause

A crash can keep the copy and lose the erasure. The replica was then set aside again under a new number.

## Fix

A copy from before the start is used again if it has the same cause and the very same frames of the log.

## Tests

That scenario, on seed 3.

## Cost

One map entry for each group with a copy.
