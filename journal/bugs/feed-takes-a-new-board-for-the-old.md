# The feed took a board that was made again for the old one

## How it showed

An independent test of the connectors restored a cluster, and made a board that the backup lacked again. The consumer got `jump`, and neither `purged` nor `created`.

## Cause

The first era of such a board looked exactly like that of a restored one.

## Fix

The random part of an era that begins with a creation has a fixed upper half (`EraId.randomOfCreation`). A place whose era lacks that start is of another board. The sender chooses the number, so no format changes. An era that starts at 0 would have been plainer, but it would have changed what every other comparison of eras answers.

## Test

`NamesAfterARestoreTest.aConsumerIsToldOfUndoneEditsWithoutAHistoryAndOfABoardThatIsMadeAgain`.

## Cost

Such an era has 32 random bits instead of 64. A board that an earlier release has made again still comes as a `jump`.
