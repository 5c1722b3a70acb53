# The library accepted a roster that it could not count

## How it showed

Nothing refused a roster of over 32 servers. No such group was run. Tessera's own rosters have at most nine.

Found by a tester of the core, by reading the code.

## Cause

Sets of a view's members are the bits of an `int`, so the 33rd member would have been counted as the first.

## Fix

`createGroup` and `intend` refuse a roster of over 31 servers.

## Test

`GroupServerTest.aRosterThatIsTooLargeToCountIsRefused`.

## Cost

None.
