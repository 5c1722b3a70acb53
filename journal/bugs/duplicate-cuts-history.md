# The duplicate of a kept copy made its receivers cut their own history

## How it showed

A tester of fixes drained a server whose kept copy had 205 MB of history. Three real servers with disks of 400 MB took it. Each then cut the history of its own board, which filled about a quarter of its share, and the first edits were answered with 410.

## Cause

A receiver took pieces until only a quarter of the log's headroom was free. The limit of the history shrinks long before that, and a copy's history never gives way.

## Fix

A duplicate must leave the whole headroom, and the room for the server's own history to double or to fill its share (`Room.sparesForGood`). Reserving the whole share would keep even a tiny copy off every disk that is half full. A server that has had to abandon a transfer refuses that copy for ten minutes.

## Test

`HarmlessCopyTest.noDuplicateTakesTheRoomOfItsReceiversOwnHistory`. On the real servers no edit is cut now.

## Cost, and what is left

A copy stays on one disk more often, and its drain then waits. It needs up to twice its size beyond that reserve. The bytes of an abandoned transfer stay until the archive's next survey. A history that later more than doubles can still meet a lower limit than it would without the duplicate.
