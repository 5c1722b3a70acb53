# The group library kept using arrays that its application could change

## How it showed

An application unmasked each message in place. Other members were delivered, and logged, messages that nobody had sent. Another returned its own array as its snapshot, and its checkpoints were torn. All three members were `DIVERGED` for good (P130). The built-in apps were not affected, but [users' apps were](app-shares-its-arrays.md).

Found by a tester of the core, with three processes that used the public API.

## Cause

`onMessage` was given the array that the log keeps for lagging members, and a large checkpoint was read from the result of `snapshot` over many turns. Nothing said who owned those arrays.

## Fix

Every array that passes between the group and an application is copied (`Application.unshared`): messages, snapshots, and the argument of `restore`. A board changes none of them, and so declines the copy.

## Test

`GroupServerTest.theApplicationMayChangeTheArraysThatItIsGivenOrReturns`.

## Cost

A program that uses the library pays one copy of each message and snapshot, unless it declines it too.

## The attempt to break it

A tester read the change, and found no fault in it. The case that first showed the bug passes on real processes.
