# One subject could shut all others out of the feed

## How it showed

An independent test of the rights sent 300 waiting requests to each server with a token that may read nothing, and hung up. Every server refused other subjects' feeds for 27 s.

## Cause

A lane had 256 places for all subjects, and a request kept its place until its wait ended.

## Fix

When the places are full, a newcomer displaces the oldest request of a subject that has more, or one that has waited for 2 s (`FeedPlaces`). A place is weighed by the boards of its cursor or of its heads, so a consumer without a cursor counts too. The next page to be read is that of the subject with the fewest places.
Ending a request with its connection was rejected: a client that has hung up looks like one that has only finished sending, and one that stays connected could still take every place.
The cost is that, on a full lane, a long wait may be refused early as `overloaded`.

## Test

`AbandonedFeedsTest`.
