# A written-off board stayed away although its server was back

## How it showed

An independent test of recovery found it, with boards that had contents in `init` but no edit.

## Cause

A server asked for the board's return only once it had delivered the creation. A replica that restarts alone never delivers its last entry.

## Fix

The server asks as soon as its log has any message (`ReplicaLifecycle`).

## Test

`DeletionAcrossSidesTest.anUneditedBoardThatWasWrittenOffReturnsWithAnyOfItsServers`.

## Cost

None.
