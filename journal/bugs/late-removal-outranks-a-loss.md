Undone by [one-command-issues-the-eras.md](../decisions/one-command-issues-the-eras.md): no command records a time of choice any more.

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

# An earlier `server remove` outranked a later `accept-loss`

## How it showed

A server was removed while most of its board's servers were paused. The operator then accepted their loss, and the survivor confirmed an edit. The others woke and carried out the removal, and when the sides met, that edit was gone.

Found by a reviewer who tried to break [an earlier fix](lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it).

## Cause

A removal counts as a choice of one side, but its time was the moment at which a replica first saw it.

## Fix

The directory records when the command was given, and the roster takes that time.

## Test

`SoleSurvivorTest.aRemovalThatIsCarriedOutLateDoesNotOutrankALossThatWasAcceptedSince`.

## Cost

An optional field in `Assign` and in a removed server's record (disk format 8). A removal from an older format counts as no choice.
