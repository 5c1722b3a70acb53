# An unreadable audit file kept new records on one disk

## How it showed

A sector went bad in a running server's audit file, and the other two disks were replaced in turn. The server's next action was recorded only on its own disk.

Found by an independent test of the handling of failed reads.

## Cause

A peer has one offer at a time, and the read for that offer was repeated for ever. The peer then counted as silent, so actions went ahead without it.

## Fix

A failed read gives an empty offer. The journal is offered again at the next review, and the others take their turns meanwhile.

## Test

`ReplicatedAuditLogTest.anUnreadableJournalHoldsUpNoOther`.

## What is left

`tessera audit` fails while a running server cannot read one of its files. A server that cannot read its own journal refuses actions if all its peers need that part.
