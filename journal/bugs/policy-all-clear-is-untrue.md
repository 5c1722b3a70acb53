# `tessera policy` gave the all-clear while a revoked token worked

## How it showed

It exited with 0 when no server had a policy file, and beside a removed server that still forwarded edits under an old file.

Found by an independent test of rights and quotas.

## Cause

It took the fingerprint `none` for a file, and asked only the listed servers.

## Fix

No file is a failure. Removed servers are asked too, and count if they answer. Most are gone for good, so their silence cannot be held against the policy. Having a removed server refuse all clients was rejected, since a removal must fail no edit.

## Test

`PolicyTest.thereIsNoAllClearBesideARemovedServerWithAnOldFileOrWithoutAnyFile`.

## What is left

A removed server that clients can reach, and the command cannot, is not seen.
