# An edit was given up if its user was renamed before it was answered

## How it showed

If a renewed token had another `name`, the TypeScript client ended an edit that had only been refused so far as `failed`. It ended one in doubt as `unknown` unless a watch showed it, even if it had been applied.

Found by a tester of the clients, by reading, and confirmed by a test.

## Cause

An edit's `client` [ends with its user's name](../decisions/names.md), and the gateway refuses a resend under the former name as `malformed`.

## Fix

An edit that has had no effect is sent under the new name. One in doubt is looked up in the history once the client's patience has ended, and is confirmed if it is there.

Otherwise the client waits until the edit has expired, and then treats it like any expired edit. It asks the board with an edit of the same `at` that cannot be applied, because it follows one that was never sent. Naming the former try in `retries` would be quicker, but a cluster that is not finalized ignores that field.

## Test

`client.test.ts`, under "whose user is renamed while an edit is unanswered".

## Cost

The board's later edits wait for up to five minutes.

## The attempt to break it

A tester read the first part, and found no fault in it. On real servers, stored edits under a former name that were 290 s and 600 s old were each applied once.
