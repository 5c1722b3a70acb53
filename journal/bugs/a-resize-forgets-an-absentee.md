# A resize forgot an absentee that had the last history

## How it showed

The members' history files were emptied, and the board was resized before they had noticed. Its edits were answered with 410, although the absentee had them and nobody had given it up.

Suspected by a review of the design, and shown by an independent test on real servers, in `8cc89249`.

## Cause

A resize dropped the board's regulars. The copier also took a directory entry that was missing or old for a board without absentees.

## Fix

A board that grows keeps its regulars. One with absentees cannot shrink until they have returned, or have been replaced or removed. The copier calls nothing lost until its entry has the group's roster.

## Cost

A shrink can be refused for as long as an outage lasts. While the directory has no majority, a new member may be unable to give lost edits up.

## Test

`StandInTest.aResizeKeepsAnAbsenteeWhoseHistoryIsTheLastUnnoticed`, and `LastHistories`.
