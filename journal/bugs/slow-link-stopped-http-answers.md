# A slow link stopped the feed in both clients

## How it showed

An independent test read a full page of the feed at 3 Mbit/s, which takes 12 s. TypeScript timed out every 10 s for ever, and Java needed 37 to 100 s.

## Cause

TypeScript limited the whole transfer. Java saw no progress of an HTTP body, and its abandoned downloads went on competing with the next attempt.

## Fix

`HttpExchange` and `exchange.ts` give up only when no bytes move, and then cancel the request. Java counts the progress of an upload too. A browser does not show that, so TypeScript allows a millisecond for each byte.

## Test

`EveryMethodTest.awaitsAnAnswerForAsLongAsItsBytesArrive`, `SocketConnectionTest`, and `every-method.test.ts`.

## Cost

A server that falls silent in the middle of an answer is left after 4 s. `client.fetch` resolves only when the body has arrived.
