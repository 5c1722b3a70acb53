# Queued edits had no patience left in Java, and too much in TypeScript

## How it showed

Two independent tests of the clients found the two halves. Of 1,200 queued Java moves, up to 26 failed as `held` within 115 ms of their turn. Ten TypeScript edits in doubt on a deleted board took 30 s each, and held up a working board.

## Cause

Java counted an edit's patience from the call, and TypeScript from its turn.

## Fix

Both count [from the turn, until an edit of the same boards has run out](../decisions/one-path-for-all-requests.md#patience). Java's queued HTTP requests count from their queue's last answer.

## Test

`AlwaysEndsTest.aMoveThatHasQueuedForLongIsTriedAgainIfHeld` and `aCreationThatHasQueuedForLongIsTriedAgainIfRefused`, and `every-method.test.ts`.
