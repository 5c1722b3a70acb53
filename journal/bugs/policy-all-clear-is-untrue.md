# `tessera policy` gave the all-clear while a revoked token worked

## How it showed

It exited with 0 when no server had a policy file, and beside a removed server that still forwarded edits under an old file.

Found by an independent test of rights and quotas.

## Cause

It took the fingerprint `none` for a file, and asked only the listed servers.

## Fix

No file is a failure. Removed servers are asked too, and count if they answer. Most are gone for good, so the silence of one counts only if the cluster hears it, or cannot say. `status` asks them over the servers' own links, which they need to forward a request. Having a removed server refuse all clients was rejected, since a removal must fail no edit.

## Test

`PolicyTest.thereIsNoAllClearBesideARemovedServerWithAnOldFileOrWithoutAnyFile`.
