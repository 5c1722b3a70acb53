# A server that changed its advertised address caused a storm of hellos

## How it showed

Some seeds with the random fault `REPLACEMENT` never ended. A server had come back under a new address, and datagrams for its former address still reached it.

Found by the random simulator, in an attempt to break [an earlier fix](replaced-server-is-never-told.md#the-attempt-to-break-it).

## Cause

For each hello from a rival for a name, a server asked the incumbent whether it still ran. That question reached the rival, whose answer was another hello from a rival.
Every hello thus circled at the network's speed until the claim was decided a second later, and a network that duplicates datagrams multiplied them without bound.

## Fix

A server asks about one claim at most once in 10 ms (`DuplicateNameDetector`).

## Test

`HandshakeTest.aServerThatStillListensAtItsFormerAddressCausesNoStormOfHellos`.

## Cost

None.
