# The client sent nothing once the browser had closed its database

## How it showed

After the site's data was cleared, every edit of an open tab ended `unknown` without being sent.

Found by an independent test that re-enacted public bug reports of other products.

## Cause

The database was opened once, and any failed write became the edit's outcome. The edit could stay in the store, to be sent after newer ones, and its name was never settled.

## Fix

The store opens its database again, and `Keeper` repeats a failed write. An edit that never reached the store ends `failed` after 30 s, one that is in it waits, and only one that another client has taken over ends `unknown`. A new database has an empty object store with a random name, which tells a deletion from a takeover.

## Cost

A store of one's own must throw `TakenOver`. An edit that is in a store which never works again stays pending, with those behind it.

## Test

`failing-store.test.ts`, `screen.test.ts`, and in `tabs.test.ts` "edits go on after the browser has closed the database".
