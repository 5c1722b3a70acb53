# A genuine token with a new key got 401

## How it showed

Within 5 s of any fetch of the identity provider's keys, which anybody could cause, a token with a newly published key got a final 401.

Found by the review of `c04ea8f6`.

## Cause

`PublicKeys.verify` said "for now" only while a fetch was running, and not while the next had to wait or after one had failed.

## Fix

A token whose key is unknown, or that names none, is refused until a fetch that began after it was first seen has succeeded. A token of a recently withdrawn key is still bad at once.

## Test

`IdentityProviderTest.aNewKeysTokenIsNotCalledBadWhileTheNextFetchMustWait`.

## Cost

A forged token with an unknown key gets 503 for about 5 s, or for as long as the provider is down, before it gets 401.
