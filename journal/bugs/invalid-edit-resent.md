# The TypeScript client resent an invalid edit for ever

## How it showed

An edit with half a surrogate pair in a name, or of 9 MB, stayed pending, and so did every later edit of its board.

Found by the review of `c04ea8f6`.

## Cause

`ref` was the last field of a request, so the answer to a syntax error had none. A very large frame closes the connection. Both count as `unknown`, which is
resent without limit.

## Fix

`ref` goes first, and an edit of over 256 KiB fails unsent as `too_large`, also if it comes from the store.

## Test

The last two tests of `web/client/test/own-edits.test.ts`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
