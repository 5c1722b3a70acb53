# One server's wrong clock failed a Java session's reads and moves

## How it showed

With one of three clocks an hour ahead, up to half of a session's moves failed as `unauthorized`, although the other servers took the token.

Found by an independent test of the clients, on real servers.

## Cause

Only watches asked another server after a refused token.

## Fix

Every request does. One that is no watch makes two more attempts.

## Cost

A bad token is reported after three connections instead of one.

## Test

`EditQueueTest.aTokenThatOneServerTurnsDownIsShownToAnother`.
