# Two sides of a board did not meet while both of their directories were down

## How it showed

Both sides of a board had been through `accept-loss` and shared no server. Each was recorded by its own side of the directory, which then stopped. On a whole network both sides went on confirming edits, and those of one were set aside once a directory worked again.

Found by a developer who tested the known limits of [an earlier fix](sides-wait-for-the-directory.md), in the simulator.

## Cause

A board stopped looking for the servers that it had lost as soon as its directory had recorded the loss, and left the search to that directory.

## Fix

A server that sequences such a board checks every 5 s whether it reaches a working directory. While it does not, it sends the board's roster to the lost servers (`LostServerSearch`). An excerpt now includes their addresses.

## Test

`RivalSidesTest.twoSidesThatShareNoServerMeetWhileBothOfTheirDirectoriesAreDown`.

## Cost

Such a server sends one barrier to the directory every 5 s, for as long as the board's roster lacks a server that it once lost. The keepers batch those. While the directory is down, it also greets the lost servers.
The two sides can still both confirm edits for those seconds after the network has healed. With no directory, the servers of the side that gave way refuse the board's clients until one works again.
