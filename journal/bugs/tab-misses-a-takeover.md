# A tab did not know that its edits were taken over

## How it showed

Two tabs sent one edit if the database was wiped after a takeover. Without a wipe, the first tab showed the edit twice. Tests of the client in simulated time showed both.

## Cause

Only the database told of a takeover, and nothing told of the name that the taker gave the edit.

## Fix

The taker announces both on the `BroadcastChannel`, which a busy tab reads when it wakes. The first tab no longer takes such an edit for its own after a wipe, and recognises its event.

An independent tester confirmed both with a busy tab in Chromium. If the taker was reloaded, the edit still showed twice, because the next taker addressed only the last holder. It now addresses the maker too.

## Test

Two tests of `tabs.test.ts` that were expected to fail. Their model of a browser now carries the announcements.

## Cost

One message for each write of edits that were taken over.

## What is left

A tab of an earlier release announces nothing. A browser may deliver the edit's event just before the announcement, and the edit then shows twice until it ends.
