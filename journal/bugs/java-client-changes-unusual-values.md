# The Java client changed two unusual JSON values

## How it showed

The `json` document `null` was read as an empty string, which is not JSON. An edit with half of a surrogate pair was confirmed with a question mark in its place.

Found by a tester of the clients, on real servers.

## Cause

The client's parser took every `null` for an absent field. Java's encoder for UTF-8 silently replaces a lone surrogate.

## Fix

A `state` of `null` is kept. JSON with a lone surrogate is refused when the edit is built, like other JSON that is not well-formed.

## Test

`UnusualValuesTest.aDocumentThatIsNullIsGivenAsJson` and `halfASurrogatePairIsNotSentAsAnotherCharacter`.

## Cost

One more pass over the text of each edit.

## The attempt to break it

A tester read the change, and found no fault in it. The case that first showed the bug passes on real processes.
