# Java calls with extreme arguments never ended

## How it showed

An independent test of the clients gave `changes` an endless wait, `readAt` the earliest instant, and `search` no glob. No future ended. In TypeScript, `readAt` with an undefined `seq` gave the present.

## Cause

The request was put together on the session's thread, where nothing caught the exception.

## Fix

`Session.query` fails such a call as `malformed`, and a wait saturates. TypeScript refuses a moment without a value.

## Test

`AlwaysEndsTest.anExtremeArgumentEndsItsCall`, and `every-method.test.ts`.
