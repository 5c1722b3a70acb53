# A transfer under way could spend the reserve of a full disk

## How it showed

A server's disk filled while it was catching up. It went on logging what it fetched, until a write waited for a segment that could not be made, and every group's writes waited behind it.

## Cause

Only the start of a transfer checked for room.

## Fix

Each response is checked. A transfer in the background pauses while the log has no room. One that a view waits for may use the reserve, and pauses if a response does not fit it.

## Test

`LargeCheckpointTest.aTransferStopsWhenTheDiskFills`.

## Cost

The response that meets a full disk is fetched again.

## What is left

The log learns that the disk is full only when it next creates a segment. One snapshot or checkpoint of more than the reserve, 48 MiB, that is written
before then still waits for room, and the server counts as one with a stalled disk meanwhile.
`LargeCheckpointTest.aSnapshotLargerThanTheReserveDoesNotBlockALogWhoseDiskHasJustFilled` shows it. A fix would create the segments before the write; it has not been tried.
