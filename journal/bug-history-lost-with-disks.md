# Replacing disks one at a time loses a board's history

## How it showed

After 21,000 small edits, each of three disks was wiped and awaited with `/readyz`. Every server then answered 410 for the earlier edits.

## Cause

A replica that is far behind gets a snapshot. The history consists of records that point into the replica's own log, so a snapshot has none, and nothing copies it afterwards.

## Fix

Once such a replica has joined its group, it reads the latest history from its peers, as a client would (`HistoryCopier`). It stores the whole events as dispensable records (`CopiedHistory`), and serves them to clients, to watchers and to the next replacement.
A server with a new disk is not ready until that has ended, or 30 seconds have passed.

## Test

`StateTransferTest.theHistoryOutlivesTheReplacementOfEveryDiskInTurn` and `SurvivorsTailTest.theHistoryBeforeAnAcceptedLossOutlivesItsSurvivor`.

## Cost

Each snapshot is followed by up to 131,072 edits or about 32 MiB of history, for four boards at a time on a server. They take room in a second ledger of the log's history namespace.

## What is left

Older edits are not copied. A copy is given up if the peers keep refusing, and a move does not wait for it before the next server leaves the roster.
Nor is it resumed after a restart, so `StateTransferTest.theHistoryOutlivesReplacementsThatRestartAsTheyJoin` is expected to fail.
