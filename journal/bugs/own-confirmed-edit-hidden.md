# The TypeScript client hid its own confirmed edit

## How it showed

While the watch was behind, a colleague freed a berth and the user's booking there was confirmed through another server. The booking was not in `state`.

Found by the review of `c04ea8f6`.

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

## The attempt to break it

An edit that was confirmed while the board's first snapshot was on its way could still be missing from `state`, if that snapshot was too old to have room for
it. The board is now `connecting`, and `ready()` waits, until the edit fits (`own-edits.test.ts`, "a board is not ready without an edit"). Against five real
servers under faults, none of 20,000 confirmed edits was hidden, and no confirmation waited for good.
