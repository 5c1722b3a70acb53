# `open` denied a board that had been made since

## How it showed

While a component held a board that had failed as `no_such_board`, a new `open` failed too, and edits failed as `read_only`, although the board existed by then.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Callers share one copy of a board, and did so even after it had failed for good.

## Fix

`open` starts a new copy in place of a failed one. A copy that failed before it had a state refuses only the edits that are made through its own handle.

## Cost

None.

## Test

`own-edits.test.ts`: "a board that was missing is opened and edited once it has been made".
