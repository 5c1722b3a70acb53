# The TypeScript client hid its own confirmed edit

## How it showed

While the watch was behind, a colleague freed a berth and the user's booking there was confirmed through another server. The booking was not in `state`.

## Cause

A confirmed edit that the watch has yet to bring is applied on top of the stale copy, and was left out if it conflicted there.

## Fix

Applying it without a check would show two ships at one berth, and cannot work where the edit needs something that the copy lacks. So a confirmation is reported
only once the edit fits on the copy, which is at once in nearly all cases, and otherwise when the watch has caught up. If a later event makes it conflict again,
the last state in which it fitted stays on show (`Replica.showConfirmed`).

## Test

`web/client/test/own-edits.test.ts`, "a confirmed edit is in the state though the watch is behind".

## Cost

Such a confirmation, and the board's next edit, wait for the watch. A confirmation that comes before its event costs one copy of the board's index.
