# A copy's label sent an apply to another board

## How it showed

A trainee who could write only a copy changed its label `copiedFrom`. The supervisor's `apply --yes` then cancelled the ships of a board that the trainee could not even read.

Found by an independent test of rights.

## Cause

The label was the only record of the copy's origin.

## Fix

The edits that fill a copy have a `client` that is a digest of its origin, and nobody can rewrite a history. An apply needs that to match the label, or else `--to`. An earlier copy passes if its first state equals the named one. `--if-seq` stops edits of the copy that came after the preview.

## Test

`UndoAndApplyTest.aChangedLabelDoesNotSendAnApplyToATwinBoard`.
