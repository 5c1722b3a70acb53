# `status` showed no trouble while a board refused every edit

## How it showed

No replica could write its history, and `status` said that all was well.

Found while the archive's fixes were tried on real servers.

## Cause

Such a board has a working majority, and the survey did not ask about room.

## Fix

Each server reports its lanes that cannot write their log or history. A board with too few others is listed as `no_room`.

## Cost

`problem` has one more value.

## Test

`UnwritableHistoryTest.statusListsABoardThatRefusesEveryEdit`.
