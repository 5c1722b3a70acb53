Undone by [one-command-issues-the-eras.md](../decisions/one-command-issues-the-eras.md): no command records a time of choice any more.

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

# `vouch` and `accept-loss` could only go on from an overruled copy

## How it showed

s3 went on alone and died. s1 and s2 went on by `vouch`, and confirmed edits. Then all three restarted. The board waited for s3 alone: `vouch` for s1 or s2 was refused, and `vouch` for s3 rolled the board back.

Found by a reviewer who tried to break [an earlier fix](lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it).

## Cause

The replicas go by the operator's latest choice, but a survey took the roster with the highest epoch for the latest.

## Fix

A replica reports its mandate's time. `StalledBoard` leaves out the copies that a later choice has overruled, so the commands neither vouch for them nor count them as survivors.

## Test

`SoleSurvivorTest.aRescueGoesOnFromTheLaterChoiceThoughAFormerSoleSurvivorHasReturned`.

## Cost

A replica's report has the field `affirmedMillis`. To go on from the earlier copy after all, the operator must stop the later ones and name them as lost.
