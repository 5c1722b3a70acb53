# Pages of the visitor's loopback passed the origin check

## How it showed

A server on loopback behind a proxy answered pages of `http://localhost:3000`, whatever host they called. They still needed a token.

Found by a comparison of the manual with the code, and then shown on real servers.

## Cause

The exception for local development looked only at the address on which the server listens.

## Fix

It also needs a loopback address in `Host`.

## Test

`OriginPolicyTest.aLoopbackPageMayCallALocalServerOnlyByALoopbackAddress`.
