# A deletion that was repeated was reported as a failure

## How it showed

`tessera board delete` exited with 1 for a board that it had deleted before, although every command is safe to repeat. The command also repeats its request by itself if the first answer is late.

Found by a tester of the operator's tools, by reading the code.

## Cause

The directory rejects the deletion of a board that it does not list, and the server passed that on as 404.

## Fix

After such a rejection the server brings its mirror up to date, and answers 200 if the name is recorded as deleted.

## Test

`DeletionTest.aDeletionSucceedsAgainThroughEveryServerAndThatOfAnUnknownBoardDoesNot`.

## Cost

Deleting an unknown board takes up to two more barriers on the directory. A board that was deleted before its founding had ended left no record, until [a later fix](unfounded-board-keeps-no-name.md).

## The attempt to break it

Repeated and concurrent deletions were all answered with 200 by real servers.
