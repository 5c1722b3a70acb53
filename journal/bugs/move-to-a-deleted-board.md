# A move to a deleted board was aborted for ever

## How it showed

In an independent test of lanes, 110 tries in a minute all got `aborted`, which asks for another try, instead of 404.

## Cause

The lane that took the move had the voter's route in its cache. It sends voters nothing, so nothing corrected that entry.

## Fix

After `aborted`, the lane looks up again the board that caused it (`BoardResolver.recheck`).

## Test

`TrueAnswersTest.aMoveToADeletedBoardIsAbortedAtMostOnceByAServerThatHasCachedItsRoute`.

## Cost

One look-up in the background after an abort. Such a lane still answers `aborted` until that has returned.
