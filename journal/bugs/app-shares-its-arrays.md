# A user's app that kept the array it was given lost its board

## How it showed

A deterministic app used the array that `restore` gave it as its state. After 118 confirmed edits, with no fault, all three replicas were `catching_up` for good.
If the app threw once, every later read was 500 (P2, P124).

Found by a tester of the clients, on real servers.

## Cause

That array was the base of the guard's replay log, so each edit changed the base too. The next rebuild replayed the edits on a state that already had them, and the checkpoint was written from the same log.
The same held for an edit's operations, and for an array that `toJson` returned and the app went on using. [The library's version of this bug](library-shares-its-arrays.md) had been fixed, and users' apps were overlooked.

## Fix

`CopyingApp` copies every array that passes between a user's app and the server.

## Test

`SharedArraysTest`.

## Cost

One more copy of each edit of a user's app, and of its JSON whenever that is written or restored. That was not measured. The built-in apps are not affected.

## The attempt to break it

A tester upgraded boards of 21 and 26 MiB on tight heaps, with and without the copies, and found no difference.
