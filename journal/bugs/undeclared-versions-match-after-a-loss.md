# A lost edit's version matched in an app that is no `VersionedState`

## How it showed

It was what [the renewal of versions](version-means-two-things.md) had left open.

## Cause

A survivor applies its last edits under `seq`s that lost edits may have had. Only a `VersionedState` was asked to replace them, and nothing told an author that it was needed.

## Fix

From format 12 on, the server applies those edits again under their new `seq`s, from the log that it keeps for undoing failures (`RenumberedReplay`). They may have been confirmed, so it keeps the result only if the JSON differs in those numbers alone, and every hold is granted again.
The test kit also runs a copy with other `seq`s, and fails a plain `State` that judges an edit by them.

## Test

`UndeclaredVersionsTest`, and `AppCheckTest` for the kit.

## Cost

Such a board is written and rebuilt twice at a loss. An app that stores `seq` for another purpose gets the new numbers too, which are those that its history shows.

## What is left

`accept-loss` now [refuses such boards](../decisions/undeclared-versions.md) without an option. With it, this remains. An edit keeps its former number if a later one or a held part mentions it, since that one must still apply. So does one that is already part of the log's base. Nor can the server keep out [an edit that names a lost version](survivors-tail-names-a-lost-version.md), because only the app knows which numbers are versions.
