# Five ways in which the page saved what nobody meant, or kept a token

## How it showed

An independent test of the page, in a real browser, found these:

1. A draft that was restored after a reload put back a field that a colleague had removed.
2. Typing that began while a move was pending stayed on the other board when the move was rejected.
3. A time in the second pass of the repeated hour, at the end of daylight saving, went back an hour when its minutes were changed.
4. Signing out left a pasted token in the other tabs.
5. Saving the quay renamed a berth whose name ended in a space.

## Cause

An amendment carries all fields, and the restored draft took them all for typed. A move followed only a draft that existed when it began. A repeated hour always meant its first pass. Each tab had its own copy of the token. The quay's form trimmed untouched names too.

## Fix

Each differing field of a restored draft is a clash if the call has changed since. A rejected move brings back any draft of the ship. A typed time keeps the field's former offset where it can. A sign-out is broadcast to the tabs with the same token. Only typed names are trimmed.

## Tests

`reload.spec.ts` for the first two, `time.test.ts`, `token-in-a-link.spec.ts` and `quay.test.ts`.

## Cost

After such a reload, a planner also has to confirm the fields that she really changed.
