# Replacing disks one at a time loses a board's history (open)

## How it showed

After 21,000 small edits, each of three disks was wiped and awaited with `/readyz`. Every server then answered 410 for the earlier edits.

## Cause

A replica that is far behind gets a snapshot. The history consists of records that point into the replica's own log, so a snapshot has none, and nothing copies it afterwards.

## Fix

None has been tried yet. A fix needs three parts:

1. After a snapshot, the replica fetches its peers' earlier events, at a limited rate, into a ledger of dispensable records. It needs the whole events, since it lacks their messages.
2. `EditHistory` reads from that ledger where its own records begin too late.
3. `/readyz`, and the removal of a server from a roster, wait until at least the last ten minutes have been copied.

## Test

`StateTransferTest.theHistoryOutlivesTheReplacementOfEveryDiskInTurn` is expected to fail.

## Cost

None.
