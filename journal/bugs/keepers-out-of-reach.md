# A server whose keepers are out of reach waited 8 to 16 s

## How it showed

In a fleet of over 64 servers, a server that reached none of its keepers could not join, make a board or find a new one for that long.

Who found it was not recorded: it was already a known limit at `c04ea8f6`.

## Cause

`LastResortDelay` made it wait before it turned to the seeds, because a whole fleet that did so at once would swamp them.

## Fix

A server cannot tell whether it is alone with its trouble, but a seed can. Once all its keepers have failed, the server asks one seed, once, whether it may skip the delay. A seed allows that once in 4 s (`JoinAdmission`).
The server then uses the seeds for 10 s before it tries its keepers again.

## Test

`ExcerptTest.aServerWhoseKeepersAreOutOfReachIsReadyWithinFiveSeconds` and `aServerThatRestartsWithAnExcerptAndReachesNoKeeperIsReadyWithinFiveSeconds`.
An older test demanded the delay even of a single server. `manyNewServersThatReachNoKeeperTurnToTheSeedsOnlyAfterAWhile` has replaced it.

## Cost

One more question to a seed from each server whose keepers all fail.

## What is left

If many servers lose their keepers together, all but a few still wait 8 to 16 s, which is what protects the seeds. Noticing the loss and trying each keeper take some seconds more:
of twelve running servers in the simulator, three waited under 2 s, and the others 11 to 19 s. `LostKeepersTest.manyServersFindBoardsWithinFiveSeconds` is expected to fail.

## The attempt to break it

Letting the seeds excuse every server was tried. All twenty newcomers of the replaced test then fell on the seeds at once, and it failed, as it should.

The wait of a crowd cannot simply go. In its first seconds, a fleet whose keepers are still starting shows each server and each seed the same as one whose keepers are gone, and in the first case all of it would fall on the seeds.
Any rate of exceptions that a large fleet cannot abuse leaves a large crowd waiting. It costs only time, and boards that a server already holds do not wait.

A server that had turned to the seeds [refused again whenever it retried its keepers](retried-keepers-interrupt-lookups.md); that is fixed.
