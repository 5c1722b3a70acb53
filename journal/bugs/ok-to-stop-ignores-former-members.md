# `ok-to-stop` agreed to the server with the last history

## How it showed

A stand-in had a server's place, and the other members had lost their history files. `ok-to-stop` agreed to the absent server, which was then wiped.

Found by an independent test of rosters and stand-ins, on real servers, in `8cc89249`.

## Cause

`StopCheck` looked only at the boards whose roster or target had a named server.

## Fix

It also looks at the boards of which a named server is an absentee, or reports a parked history. Those need a majority with the whole history. A parked history also blocks while its board has a gap.

## Cost

A server whose parked history is of another era than a gap of its board is refused until that gap has expired.

## Test

`StandInTest.anAbsenteeWithTheLastHistoryMayNotBeStopped`, and `LastHistories`.
