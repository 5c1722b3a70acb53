# A patch with `"from": null` made the client diverge

## How it showed

Each `add` with an unused `from`, as serialisers of classes write it, made a watching client read-only and load the whole board again.

Found by an independent test of the clients, on real servers.

## Cause

The bookkeeping for undo tested for the member instead of the operation's kind, and threw.

## Fix

It tests for `move` and `copy`.

## Cost

None.

## Test

`own-edits.test.ts`: "a member that a patch's operation does not use is ignored".
