# After a restore without history, the feed did not say `jump`

## How it showed

An independent test of the connectors restored a backup with `--without-history`. A consumer that had stored later edits got the reason `gone`, which does not say that they were undone.

## Cause

The reason came from the board's list of jumps, which only an uploaded history fills.

## Fix

`FeedPass.reasonFor` says `jump` whenever the state or the consumer's place lies beyond what their two eras share. That needs no new record, so it also covers boards that were restored earlier.

## Test

`NamesAfterARestoreTest.aConsumerIsToldOfUndoneEditsWithoutAHistoryAndOfABoardThatIsMadeAgain`.
