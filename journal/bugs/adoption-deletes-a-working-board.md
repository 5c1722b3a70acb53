# Adopted servers deleted a working board

## How it showed

An independent test of recovery found it. One side of a partition wrote a board off and deleted it. The other side had all of its servers, recovered the directory and went on. When a server of the first side joined, even without a command, the board was deleted.

## Cause

The adopted server offered its mirror's deletions, and the directory took each one unless it had itself issued an era for that board. A mere order to delete was taken over in the same way.

## Fix

An offered deletion ends a listed board only if it has sealed the listed era. A mirror's order to delete is not offered; a replica that is sealed offers that fact itself. Before format 12 the directory's rule cannot change, so a server that joins after the recovery offers no deletion of a listed board.

## Test

The three tests of `DeletionAcrossSidesTest` whose names begin with `aWorkingBoardOutlives`.

## Cost

If a true loss of the directory takes a deletion that had sealed nothing, the board is listed again and must be deleted again.
