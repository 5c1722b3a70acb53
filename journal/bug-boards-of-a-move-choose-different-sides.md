# The boards of a move chose different sides after a mistaken `accept-loss`

## How it showed

Two of the three servers of east and north were cut off, and declared lost. They confirmed a move between the two boards, while the survivor confirmed an edit of north alone.
When [the sides met](bug-lost-server-rolls-the-cluster-back.md), east went on from the old side, which alone had edits, and north from the survivor. The move was on east only.

Found by a reviewer who tried to break [an earlier fix](bug-lost-server-rolls-the-cluster-back.md#the-attempt-to-break-it).

## Cause

Each board chooses between its own two sides.

## Fix

None. The edit of north and the move were both confirmed, on sides that could not know of each other, and north can keep only one of its two orders.
If it keeps the survivor's, the move is whole only if east gives up its old side too, with every other edit that it confirmed there. If it keeps the old one, the survivor's edit is lost. So either P2 or atomicity fails.

A rule that always gave up such edits was considered, and would not be enough. The operator may have forced north alone, and east, which then has one side, has nothing to go back to. The warning of `accept-loss` says that a move may be left half applied.

## Test

`UneditedSurvivorTest.aMoveOfTheWorkingSideIsWholeIfOnlyOneOfItsBoardsWasEditedOnTheOther`, which is expected to fail.

## Cost

None. North's share of the move is in the copies that are set aside for good, and that `status` reports.
