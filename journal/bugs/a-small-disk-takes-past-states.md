# One small disk took the past states from all replicas

## How it showed

One member had cut its oldest edits, and was asked for the retention. The others' disks were replaced in turn. They copied every edit, and still answered 410 for the old states.

Found by an independent test of rosters and stand-ins, on real servers, in `8cc89249`.

## Cause

The search for the first base began at the replica's own oldest edit. Its result went into snapshots, as if no earlier edit had a base.

## Fix

The result stays in memory, and only shortens the next such search. A value that an earlier build has put into a snapshot is lowered when that is read, so the states come back.

## Cost

A history that begins with edits without bases is searched once more after each restart.

## Test

`HistoryRoomTest.aSmallDiskTakesNoPastStatesFromThoseThatItGivesASnapshot`.
