# The library founded a group again after its first servers had lost their disks

## How it showed

A program created a group on server a, grew it to a, b and c, and called `createGroup` at every start, as the library's README advises. Then a lost its disk, and started while it was cut off.
It founded the group again, alone. Its reads behind a barrier showed an empty state, and all 134 messages that it delivered were lost. Tessera's own servers do not use `createGroup`.

Found by a tester of the core, on separate processes.

## Cause

The founding asked only the servers of the first roster whether they held a message. After a change of the roster, those may be a minority of the group, or no part of it.

## Fix

`GroupCreator` first asks every other server in the program's list, and founds the group only while all of them have said within 5 s that they have no replica, tombstone or log of it.
It asks the roster's own servers [too](library-believes-a-wrong-roster.md).

## Test

`GrownGroupTest`.

## Cost

A new group begins a round trip later, and only once all servers of the list are running, also those outside its roster. That wait cannot be avoided, since a wiped server
cannot tell a peer that has never run from one that is cut off with the group's data. The links have one more protocol.

## The attempt to break it

In 38 creations that were cut short by kills, 17 of them with a wipe, no group was founded twice or with two rosters. The tester found [a hang](power-loss-during-a-founding.md) and [a stall](founders-in-another-order.md), which are fixed.
