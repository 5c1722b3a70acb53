# A busy tab passed a closed tab's edit

## How it showed

A closed tab's stored title overwrote a newer, confirmed one from a tab that edited more often than once a round trip.

Found by an independent tester, on real servers and in Chromium.

## Cause

Only an edit that began a pipeline looked for edits that were left. A search that failed, as on a connection that the browser had closed, counted as finding none.

## Fix

No edit is sent early before such a search. One search serves all edits that wait, and one that fails is repeated on a new connection.

## Test

`tabs.test.ts`, under "the edit of a closed client".

## Cost

One more read of the database for each batch of edits.

## What is left

An edit still goes ahead if the search fails twice, or if a third tab that runs has taken the older one.
