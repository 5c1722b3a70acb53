# One server that turned a token down ended a Java watch

## How it showed

A watch failed over to a server that answered its hello with `unauthorized`, as one whose clock is ahead may. The watch ended, though another server took the token.

Found by a tester of the clients, by reading the code, and shown in the client's simulated tests.

## Cause

The watch took any `invalid` answer for final.

## Fix

After `unauthorized` it tries the board's other servers for 10 s.

## Test

`WatchesTest.aWatchOutlivesServersThatAloneTurnItsTokenDown`.

## Cost

A watch with a bad token ends 10 s later. A read, or an edit that is known to have had no effect, still fails at once.
