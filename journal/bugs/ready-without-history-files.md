# A server without its history files was ready at once

## How it showed

Three servers were moved to new volumes in turn, without their packs. Each was ready with no history, and 79 of 100 edits were lost.

Found by an independent test on real servers.

## Cause

The archive's first survey came 5 s after the start, and readiness had latched by then.

## Fix

The first survey runs at once, and a history counts as incomplete until it has ended.

## Cost

A start is ready only after one survey of the archive. Every replica with a history may send one more status.

## Test

`AllClearTest.aServerThatStartsWithoutItsHistoryFilesIsReadyOnlyWithItsHistory`.
