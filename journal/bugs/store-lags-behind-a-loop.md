# The store was seconds behind a loop of edits

## How it showed

A page made 1,000 edits and was reloaded a second later. About 600 were gone, with no outcome.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Each write was a durable transaction of its own. Reading the store also showed that it deleted rows that were a week old by the browser's clock, including those of running tabs.

## Fix

Writes that come while a transaction is under way share the next one. `Edit.isStored` lets a page warn before it drops an edit. No row is deleted for its age.

## Cost

The edits of a user who never returns stay in the browser.

## Test

`tabs.test.ts`: "a loop of edits is stored in one transaction" and "is kept whatever the browser's clock says".
