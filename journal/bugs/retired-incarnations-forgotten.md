# A replaced process could begin its session again with the same keys

## How it showed

A process was frozen and replaced, and its successor restarted over 64 times. When it woke, a peer began a second session with it, with the first one's keys, and so used each nonce again.

Found by a reviewer who tried to break [an earlier fix](replaced-server-is-never-told.md#the-attempt-to-break-it).

## Cause

A link remembered only the last 64 incarnations whose sessions had ended.

## Fix

It remembers all of them (`Link`).

## Test

`HandshakeTest.anIncarnationThatWasReplacedStaysOutHoweverOftenItsSuccessorRestarts`.

## Cost

About 150 bytes for each restart of a peer, until this server restarts.

## The attempt to break it

The code was read for other ways to forget one, through a dormant link or a renewal, and none was found. Two namesakes that [renewed their sessions without end](namesakes-flap.md) made the set grow without end; that is fixed.
