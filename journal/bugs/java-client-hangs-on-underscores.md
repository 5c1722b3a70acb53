# The Java client hung if servers advertised names with an underscore

## How it showed

The servers ran with `--advertise port_tessera_1:7400`. Once the client had learned the placement from a good seed, its edits, reads and watches never ended, not even at `close()` (P126).

Found by a tester of the clients, on real servers.

## Cause

`java.net.URI` finds no host in such an address. Opening the connection threw, before the request was known to any link or timer.

## Fix

The routing table leaves out servers whose address has no host. The client uses its seeds, which forward to them.

## Test

`UnusualValuesTest.noRouteLeadsToAServerWhoseNameCannotBeDialed`.

## Cost

None. Such servers cannot be dialed directly, since Java's HTTP client and TLS refuse those names too.

## The attempt to break it

A tester read the change, and found no fault in it. The case that first showed the bug passes on real processes.
