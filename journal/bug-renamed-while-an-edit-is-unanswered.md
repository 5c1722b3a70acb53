# An edit was given up if its user was renamed before it was answered

## How it showed

If a renewed token had another `name`, the TypeScript client ended an edit that had only been refused so far as `failed`. It ended one in doubt as `unknown` unless a watch showed it, even if it had been applied.

Found by a tester of the clients, by reading, and confirmed by a test.

## Cause

An edit's `client` [ends with its user's name](names.md), and the gateway refuses a resend under the former name as `malformed`.

## Fix

An edit that has had no effect is sent under the new name. One in doubt is looked up in the history once the client's patience has ended, and is confirmed if it is there.

## Test

`client.test.ts`, under "whose user is renamed while an edit is unanswered".

## Cost

None.

## What is left

An edit in doubt that the history lacks still ends `unknown`, which is true, and its test is expected to fail. The client cannot do better: only the board can say that a name will never be applied, and the client may no longer send that name.
A gateway that accepted the former name would let anyone appear under any name. The remaining way is to recognise a resend by the first 64 characters of its `client`, which changes the identity of edits in every log, snapshot and backup. That was not tried.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
