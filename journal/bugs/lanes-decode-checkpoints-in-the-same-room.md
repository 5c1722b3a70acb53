# A server whose boards had outgrown its heap ran out of memory

## How it showed

A tester of [the start with a small heap](restart-with-a-smaller-heap.md) restarted a server with six large JSON boards that had gone on without it. It died while it read their kept copies, in both runs.
In one of two other runs, two such servers died during a drain; their logs were not kept. Clients were also told that a server "has no copy" of a board that it had not opened.

## Cause

A replay claimed five bytes for each byte of its checkpoint, and many small values take far more, so two lanes decoded theirs at once.
Lanes could likewise open waiting boards in the same room. That is the likely cause in the drain, but it is not proven.

## Fix

Both count a rough bound (`CheckpointSize`) before they decode. The refusal names the lack of memory.

## Test

`CopyReplayRoomTest`, and `aBoardIsNotOpenedInRoomThatAnotherLaneIsFilling` and `aRefusalDoesNotDenyTheCopy` in `UnopenedBoardTest`.

## Cost

Large kept copies take turns more often, and a board may open five seconds later.
