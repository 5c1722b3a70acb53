# A Java watch began without the session's confirmed edits

## How it showed

An independent test of the clients confirmed an edit and then watched its board. Up to 11 of 300 first snapshots lacked the edit without any fault, and about half did beside a member that was cut off.

## Cause

`Subscription` took the snapshot of whichever member it reached.

## Fix

A session that has seen anything of the board begins with a `BoardRead`, and watches from its `seq`. A resumed watch does so if its first event is a snapshot that is too old.

## Test

`NeverOlderTest.aWatchBeginsWithTheSessionsConfirmedEdits` and `aResumedWatchDoesNotBeginWithAnOlderSnapshotEither`.

## Cost

Such a watch takes one more round trip before its first edit.
