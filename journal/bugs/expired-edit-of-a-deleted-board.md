# An expired edit of a deleted board was unknown although its history had it

## How it showed

An independent test of the clients read that in the code, and a unit test confirmed it.

## Cause

The search of the history began with a default read, which a deleted board refuses.

## Fix

Both clients then read the history to its end. An edit that is not there stays unknown, since the board's era was not told.

## Test

`AlwaysEndsTest.anExpiredEditIsFoundInTheHistoryOfADeletedBoard`.
