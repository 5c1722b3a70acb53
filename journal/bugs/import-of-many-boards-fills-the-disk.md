# An upgrade with many boards on a nearly full disk refused edits for good

## How it showed

A log of format 10 had grown to 289 MB of a 300 MB disk, and was reusing its files. With 60 boards, the upgraded servers ran out of room during the import and took no more edits. With one board they finished.

Found by an independent test of the archive's fixes, on real servers, before any release had it.

## Cause

Each board imported a whole page at a time, which reached through many segments. The oldest segment was free only when every board had done so, and that took more room than was left.

## Fix

A step of `HistoryImport` ends with the last edit that needs the board's oldest segment.

## Cost

An import makes more and smaller reads. It still needs room for the compressed edits of about two segments, and waits for the operator on a disk that has less.

## Test

`Format7HistoryTest.anImportLetsGoOfOneSegmentAfterAnother`. `anImportEndsOnADiskThatTheOldLogHasFilled` shows what is left, and is expected to fail.
