# The log kept every erased ledger in memory

## How it showed

A server kept a few hundred bytes for each of the up to four ledgers of every board that it had ever held, until it restarted. Its heap grew with the number of boards that had been deleted or moved away.

Found by a tester, by reading the code.

## Cause

`SegmentedLog` and `SegmentReclaimer` each had a collection of all ledgers that were ever asked for, and removed nothing. They could not simply drop a blank one. Its owner may still refer to it and write to it later, and a second ledger for the same key would corrupt the log.

## Fix

`LedgerTable` holds a ledger weakly once it is blank and has no callbacks. A lookup still finds it for as long as anyone refers to it, and a write or a callback makes the table keep it again.
A blank ledger behaves like a new one, so no result depends on the garbage collector, and simulations stay deterministic.

## Test

`LedgerTableTest`. `LogModelTest` erases and uses ledgers again at random.

## Cost

One test of a flag for each write. All ledgers are visited when their number has doubled, and when a segment is freed. That was not timed.
