# Searches, and watches of a deleted board, stayed on the minority's side

## How it showed

An independent test of the clients cut off the server that both clients used. Every search gave all boards as unavailable. A watch whose board was deleted meanwhile stayed stalled.

## Cause

A server that is cut off answers a search with 200, and clients left a server only after a refusal. The probe for the majority did not count `no_such_board` as finding it.

## Fix

A search that is unsettled and has unavailable boards asks up to two more servers. The probe ends the watch on `no_such_board`.

## Test

`AlwaysEndsTest.aSearchAsksAnotherServerIfItsOwnIsCutOff`, `WatchesTest.aStalledWatchEndsIfTheMajorityHasDeletedItsBoard`, and `every-method.test.ts`.

## Cost

While the directory is down together with some board, a search is made three times.
