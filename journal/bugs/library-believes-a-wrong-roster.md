# A wiped member of a library's group believed the roster that `createGroup` named

## How it showed

A chat ran on a, b and c. Two servers were added to its list, from which the example takes its roster, and a lost its folder. Then a and the two new servers held a roster of five, and b and c one of three.
In a partition both sides delivered messages, and their transcripts differed for good.

Found by a tester of the core, with the chat example.

## Cause

`createGroup` opened a replica with the caller's roster, as if that were installed. Rosters are compared by their epochs, and both had epoch 0.

## Fix

[`GroupCreator`](library-founds-a-grown-group-again.md) opens a replica only once every other server has agreed to that very roster. A server that knows the group with another roster, or is itself about to create it with another, does not agree.
The wiped member then learns the real roster from its peers.

## Test

`GrownGroupTest.aWipedMemberThatNamesOtherFoundersLearnsTheRealRoster` and `serversThatNameDifferentFoundersFoundNothing`.

## Cost

The application of a new group is opened only once all servers have answered. Servers that name different rosters for a new group wait until they are restarted with the same.

## The attempt to break it

[The same attempt](library-founds-a-grown-group-again.md#the-attempt-to-break-it) covered this fix.
