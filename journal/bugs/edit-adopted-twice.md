# A tab that adopted an edit twice sent nothing more

## How it showed

On plain HTTP and during an outage, a tab adopted the edit of a closed one. While it was busy, a third tab took that edit, and was closed. No edit of that board was sent after the outage.

Found by an independent test of the clients' fixes, on real servers.

## Cause

A tab that has lost an edit waits until it has left the database. Here the tab had adopted it again, and the second copy was queued behind the one that waited.

## Fix

The first copy ends `unknown` once the edit is on the same shelf again, and the second is sent.

## Cost

None.

## Test

`tabs.test.ts`: "a tab that has lost an adopted edit to another can adopt it again".
