# Sectors that recovered stayed lost

## How it showed

A few sectors of the log failed for over ten seconds while most of a board's servers started. When they recovered, the board still waited, and lacked edits after `accept-loss`.

Found by the developer of [the rule for bad sectors](../decisions/failed-reads.md).

## Cause

The start recorded the damage, the replica logged that it was no longer intact, and the log went on to free the sound segments with the replica's later records.

There was a second cause. If peers had repaired the replica, and the sector then recovered, recovery applied the records that it had skipped before. They did not match the record of the damage, so it dropped all that was logged since.

## Fix

The log [keeps an image](../decisions/log-images.md), and a later start takes back what no peer has replaced. A recovery that meets a vanished flaw reads the log again, and skips what the earlier one skipped.

An unreadable end of the log is no longer overwritten if the marks or the boot mark show that it was synced.

## Cost

A disk with bad sectors keeps one more log of that lane, and each start reads it, until the sectors recover or an operator deletes it. Freeing those segments gains no room meanwhile.

## Test

`RecoveredSectorsTest`, `RecoveredSectorsAfterLossTest`, `SetAsideCopiesTest.aCopyIsWholeAgainOnceItsSectorsRecover`, and `RandomStorageFaultsTest` on real files. Three real servers that started with 64 bad sectors in each lane had all 150 edits again after a restart.

## What is left

See [the decision](../decisions/log-images.md#what-is-left).
