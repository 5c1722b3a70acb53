# A server warned on a machine with only a loopback interface

## How it showed

Every start logged `Failed to find a usable hardware address`, and three tests in `TlsTest` and `StartupTest`, which allow no warning, failed on such a machine.

Found by the review of `c04ea8f6`.

## Cause

Netty puts a hardware address into its channels' ids, and warns when it must use random bytes instead. Tessera does not use those ids.

## Fix

`Logging` shows only errors from that class.

## Test

`LoggingTest`.

## Cost

None.
