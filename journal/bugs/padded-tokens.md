# Padded tokens ran a server out of memory

## How it showed

About 7,650 idle WebSockets, each with a good token padded to 32,000 characters, killed a server with 512 MiB.

Found by the review of `c04ea8f6`.

## Cause

Nimbus skips stray characters in a signature, and a socket kept its token's text without a charge.

## Fix

A token must be three parts in base 64. A socket is charged for whatever its token has beyond 2 KiB, since genuine tokens can be long too.

## Test

`TokensTest.aTokenCannotBePadded` and `GatewayMemoryTest.aLongTokenIsChargedToItsSocket`.

## Cost

A hello with a long token can be refused as `overloaded`.
