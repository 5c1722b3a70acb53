# The Java client gave an edit up although the history was kept

## How it showed

A client was offline for 340 s with an edit in flight. When it returned, the board was in doubt about another client's move for a minute. The edit ended `Unknown`.

Found by a tester of the clients, on real servers.

## Cause

An expired edit is looked up in the history. The reads of that search had the usual patience of 30 s, and any failure became `Unknown`.

## Fix

The search retries refusals and silence until the session is closed, as the edit itself does, and as the TypeScript client already did.

## Test

`EditQueueTest.theSearchForAnExpiredEditOutlastsLongRefusals`.

## Cost

The session's later edits of that board wait for the search, and so for the end of the doubt.

## The attempt to break it

On real servers, the search outlasted 60 s in which its board was in doubt.
