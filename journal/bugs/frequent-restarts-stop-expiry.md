# A server that restarted often expired no history

## How it showed

Its edits outlasted `retainDays` until the history filled its share.

Found by an independent test of the archive's fixes, as a lead.

## Cause

The running time was stored only at a survey, and the second survey comes an hour after a start.

## Fix

It is stored after a minute, and then after each further eighth of the process's time, or half an hour if that is less.

## Cost

An idle lane makes about 25 more small writes in its first hour.

## Test

`ArchiveRoomTest.entriesExpireOnAServerThatRestartsEveryFewMinutes`.
