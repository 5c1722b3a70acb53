# Read errors ended servers whose logs were growing

## How it showed

Reads failed for 25 s on three running servers while edits filled a segment, and all three ended. A clean-up job had deleted their files meanwhile, so the logs went with them.

Found by an independent test of the handling of failed reads.

## Cause

A new segment was read back for the sample by which its guard knows it. A read that [keeps failing](../decisions/failed-reads.md) is thrown, and the creation took that for a failed disk.

## Fix

A new segment is known to be blank, so it is not read. That costs nothing.

## Test

`FailedReadsTest.aSegmentIsCreatedWhileReadsFail`.
