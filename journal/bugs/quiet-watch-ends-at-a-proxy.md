# The watch of a quiet board ended at a proxy's idle timeout

## How it showed

`tessera board watch` ended after a quiet minute behind nginx.

Found by an independent test on real servers.

## Cause

Neither end sent anything.

## Fix

The server sends a ping frame after 45 s without a write. It is no JSON message, which an existing client might not expect, and no pong is required, since simple clients send none.
The command sends a `ping` request every 5 s, and ends with an error if the server is silent for a minute.

## Cost

Two bytes for each quiet connection every 45 s. The timer that checks the token's expiry sends them.

## Test

`SteadyReadersTest.theWatchOfAQuietBoardIsNotSilentForAMinute`.
