# After an outage, one server that turned a token down still ended a Java watch

## How it showed

A watch was answered `unauthorized` once, and then could reach no server for over 10 s. The next such answer ended it, though no other server had been asked.

Found by a tester who tried to break the fix for [a watch that one server ended](one-server-ends-a-watch.md), and shown in the client's simulated tests.

## Cause

The 10 s in which a watch asks other servers ran on while none could be asked.

## Fix

At most 4 s of each gap between two such answers count, so a watch ends at the fourth at the earliest.

## Test

`WatchesTest.anOutageDoesNotUseUpTheTimeInWhichAWatchAsksOtherServers`.

## Cost

A watch with a bad token may end some seconds later while servers are down.
