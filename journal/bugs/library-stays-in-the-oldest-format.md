# A program on the group library never left format 11

## How it showed

An independent test of the library founded a new group, gave a true `vouch`, and replaced that server by a copy during a partition. Both sides confirmed a message, although [that bug](vouch-excuses-a-later-admission.md) was fixed in format 12.

## Cause

Only Tessera's directory raised the active format. A program on the library had no way to, so it lacked every fix that needs a later one.

## Fix

A server that agrees to a new group says whether it started without any group's log. If all did, and all have the newest format, the founder takes it. Servers that are upgraded keep their format, so that they can go back, until the program calls `GroupServer.finalizeUpgrade`.

Raising the format as soon as all servers have the new build would need no call, but would take the way back without being asked.

## Cost

A new deployment cannot go back to an earlier build, or take in a server that has one.

## Tests

`GrownGroupTest.newServersTakeTheNewestFormatWithTheirFirstGroup` and `upgradedServersKeepTheirFormatUntilTheProgramFinalizes`.
