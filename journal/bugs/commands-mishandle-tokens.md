# Commands ignored `--token`, or printed it

## How it showed

An independent test of the operator's tools deleted a board with a token that may only take backups, because `TESSERA_SECRET_FILE` was set. A `TESSERA_TOKEN` that ended in a line break was printed whole in a stack trace.

## Cause

The variables were the options' defaults, so `RemoteOptions` could not tell a flag from a variable, and always preferred the secret. It passed the token to the JDK unchecked, whose error quotes a bad header.

## Fix

`--token` beats the secret. A token is stripped, and one with other characters is refused without being quoted.

## Test

`RemoteOptionsTest`.

## Cost

A script that gives both now acts with the token's rights.
