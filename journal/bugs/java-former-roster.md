# The Java client kept to a board's former roster

## How it showed

A board had moved, and its former servers were cut off. The client's edits failed after 30 s each and its watch stayed stalled, while its own seeds took edits.

Found by the review of `c04ea8f6`.

## Cause

Retries went round the cached roster only, which was refreshed only if all of it was suspected.

## Fix

Once the roster has refused a request for 2 s, every third refusal for lack of a majority sends it to a server outside the roster. That, and a `try` that names
such a server, also mark the placement as stale.

## Test

`FindingTheMajorityTest.aBoardIsFoundThoughAllOfItsFormerRosterIsCutOff`.

## Cost

While a board has no majority, its clients also ask other servers, and fetch the placement at most every 10 s.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
