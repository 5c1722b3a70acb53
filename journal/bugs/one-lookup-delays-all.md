# One DNS lookup that hung delayed all others

## How it showed

While the lookup of one server's name hung, no other name was resolved. A server that had just started could send nothing to any peer that it knew by name, and a running one did not notice new addresses.

Found by a tester, by reading the code.

## Cause

`AddressResolver` had one thread for all lookups.

## Fix

Up to 64 lookups run at once, and each address has at most one. A thread ends after it has been idle for a second.

## Test

`AddressResolverTest`.

## Cost

A thread for each recent lookup, up to that limit. If 64 lookups hang at once, others still wait until one of them gives up.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
