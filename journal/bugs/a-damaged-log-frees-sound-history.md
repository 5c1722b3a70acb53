# A damaged log freed sound history files

## How it showed

Bad sectors cost a log its record of a history. The next survey took that history for an erased one, although a later start could have read the sectors again.

Found while the log's handling of bad sectors was being fixed.

## Cause

Every stream that nobody had opened counted as erased.

## Fix

While the log keeps an image for a later start, only the streams that this process has erased count so.

## Cost

Those entries come on top of the history's share until the images are gone.

## Test

`UnreadablePacksTest.aStreamThatTheLogHasForgottenKeepsItsEntriesWhileAnImageMayHaveIt`.
