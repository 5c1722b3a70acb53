A sole seed is no longer recognised once, at its start: see [one name for all seeds](one-name-for-all-seeds.md).

# `init` was refused on a sole seed that was listed as `localhost`

## How it showed

A server with `--listen 0.0.0.0:7400 --advertise HOST:7400 --seeds localhost:7400` answered `init` with "is a sole seed, and must be listed as", until the command gave up.

Found by a reviewer who tried to break [an earlier fix](reflected-greetings.md#the-attempt-to-break-it).

## Cause

The fix for [reflected greetings](reflected-greetings.md) accepted only an alias that resolves to the advertised address.

## Fix

`SoleSeed` also accepts an address that names the server's own socket, which the machine can tell without trusting the network.

## Test

`SoleSeedTest`. The command line above was run before and after the fix.

## Cost

None.
