# Watchers were told that a written-off board had ended

## How it showed

An independent test of [the answers about written-off boards](written-off-board-is-denied.md) found it. A watcher got `ended`, which stands for a deletion. The board then returned, and the watcher missed all its edits.

## Cause

A watch ended as soon as the directory no longer listed its board.

## Fix

The watch stays stalled until the board returns or is deleted. That holds both on a server with the whole directory and on one that looks the board up.

## Test

`ExcerptTest.aWatchOfAWrittenOffBoardLastsUntilThatIsDeleted`.

## Cost

A server with such watchers looks for the board twice a second.
