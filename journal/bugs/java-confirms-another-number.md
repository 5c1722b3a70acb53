# The Java client confirmed an edit under another number than its event had

## How it showed

It was found by reading. After a loss, a retry of a `held` edit can be confirmed by its earlier try.

## Cause

The answer does not say which try was applied.

## Fix

A retry that names earlier tries reads its entry in the history before it ends.

## Test

`EditQueueTest.aRetryThatItsEarlierTryConfirmsHasTheNumberOfThatTry`.

## Cost

One request for each such retry, for which the board's later edits wait, at most until the retry timeout.

## What is left

If the history cannot be read, `n` is the retry's.
