# Reading the past ran a user's app on a second thread

## How it showed

An app that keeps one `MessageDigest` in a static field, as the manual allows, diverged dozens of times while readers asked for past states. Rejected edits were applied, and one board was lost for good. No server had failed.

Found by an independent test of users' apps, on real servers.

## Cause

`PastState` replayed on the archive's thread with the lane's own copy of the app. Looking for the same mistake showed that kept copies were replayed in the same way, on their own worker. A slow replay also held up the writing of packs.

## Fix

Each lane has one `Replayer`, a worker that has loaded its own copy of every jar, and both kinds of replay run there. Every copy is now loaded by the thread that runs it, and `CopyingApp`, through which all calls pass, checks the thread. A call on another thread does not reach the app, and stops the server. The handler is told directly, because the guard would take a thrown error for the app's own.

## Test

`UsersAppsTest.pastStatesAreReplayedWithOtherClassesThanTheLiveBoardsAndWithItsMovesAsMoves` and `AppJarsTest.anAppThatIsCalledOnAnotherThreadDoesNotRunAndIsReported`. Every test on real processes with a user's app now also checks the rule.

## Cost

A server loads each jar twice for each lane, where it did so once. Loading the second copy only at the first replay was rejected, since a jar that does not fit should fail at the start.
