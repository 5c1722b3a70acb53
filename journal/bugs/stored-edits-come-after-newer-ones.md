# Stored edits came back over newer ones

## How it showed

A user signed out with an unanswered edit, and typed the field anew in another tab. A later client sent the old edit, which overwrote the confirmed text.

Found by an independent test that built an application on the client, in Chromium. The tests of `tabs.test.ts` found three more orders of events while the fix was made.

## Cause

A closed client kept its lock until its tab went, and only a new client looked for edits that were left. Without Web Locks every new tab took the edits of running ones, whose newer edits then passed those.

## Fix

Closing releases the store, and a running client sends what others have left before its own next edit. [The design](../decisions/edits-in-shared-tabs.md) has the rest.

## Cost

An edit that begins a pipeline first waits for one read of IndexedDB. `connect` takes up to 500 ms longer if it must call the roll.

## Test

`tabs.test.ts`.
