# A patch changed another element after the edit before it was rejected

## How it showed

It was found by reading. A user inserts into a list, and then removes an element by the index that she sees. If the insertion is rejected, the removal takes the neighbour.

## Cause

Only versions made one edit depend on another, and a JSON patch has none.

## Fix

The TypeScript client notes which pending edits shift each list of an open board (`Positions`). A patch that indexes such a list waits for them, and is rejected as `changed` if one is not applied. A patch with a `test` is left to its own guard.

## Test

`edit-latest.test.ts`, "a patch that counts on a pending insertion".

## Cost

Such patches go one round trip at a time. The Java client shows no pending edits, and is unchanged.
