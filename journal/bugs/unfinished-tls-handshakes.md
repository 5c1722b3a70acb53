# Unfinished TLS handshakes killed a server, without a token

## How it showed

About 16,000 connections each sent most of a 32 KiB ClientHello, and a server with 512 MiB ran out of memory.

Found by the review of `c04ea8f6`.

## Cause

Nothing was charged for input that had not become plaintext.

## Fix

`MeteredSslHandler` reports partial records, partial handshake messages (also after the handshake) and possible replies to `SlowSenderGuard`, which closes the oldest. The queue of handshakes that wait for a signature is sized by the heap. With TLS a connection is reckoned at 32 KiB, not 16.

## Test

`GatewayMemoryTest.unfinishedTlsHandshakesAreChargedAndTheOldestIsClosed`.

## Cost

With TLS and under 2 GiB of heap, a server takes fewer connections: 16,384 with 512 MiB. With that heap, 512 handshakes may wait for a signature, and not 4,096.
