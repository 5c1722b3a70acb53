# An adoption hid a board that was being made at the cut

## How it showed

An independent test of recovery found it. The old directory gave up a founding. The recovered one took the group up, and confirmed edits on it. After the adoption no board or kept copy showed them, and replicas that had restarted were set aside to expire.

## Cause

An abandoned group was assumed to have no edits, which is false with two directories. A replica with applied edits was left alone for ever. One whose edit was only logged counted as unedited.

## Fix

A replica is judged by its log (`LoggedEdits`), and an abandoned one with edits becomes a kept copy. See [a deletion ends one era](../decisions/a-deletion-ends-one-era.md).

## Test

`DeletionAcrossSidesTest.aFoundingThatOneSideAbandonedAndTheOtherEditedIsAnnouncedAndKept`.

## Cost

A server that holds such a replica no longer joins by itself.
