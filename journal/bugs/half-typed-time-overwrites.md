# A half-typed time overwrote a colleague's, unasked

## How it showed

In an independent test of the page, a planner cleared the hour of a departure while a colleague saved another day. She typed the hour and saved. His departure was replaced, and her form had never shown it.

## Cause

An earlier fix keeps an incomplete time beside the draft's call. The merge looked only at the call, saw nothing typed, and took the colleague's version as its base.

## Fix

One function says whether a part of a call has been typed, and it counts an incomplete time. Both the finding and the ending of a clash use it.

## Tests

`draft.test.ts`, "a half-typed time clashes with one that a colleague saves meanwhile".

## Cost

None.
