# Presence said that the wrong client had left

## How it showed

In an independent test, two clients shared a connection. When the first left, watchers were told that the second had.

## Cause

A connection remembered only its last announcement on each board.

## Fix

It remembers each client that has announced itself, up to 64 on a board. Watchers forget any others after their usual 6 s.

## Test

`PresenceRelayTest.eachClientOfAConnectionLeavesByItself`.

## Cost

A small set for each connection and board that has presence.
