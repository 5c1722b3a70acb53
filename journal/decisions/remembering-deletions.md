# A server remembers on disk which deleted groups it has erased

**Decision:** A server records each deleted board's group whose replica or tombstone it erases, and opens it again only if a later copy of the directory lists it. **Commit:** "control: never open the group of a deleted board again, even after a restart". **Status:** still holds.

## The problem

Seed 1091076, one of 100,000 at `a92f350`, gave two different entries at one position of a board on B, C and D. C was cut off while
B and D confirmed edits, and the board was deleted. B and D erased it. B then got an old disk, and D restarted with a new excerpt of the
directory, which names no earlier deletion. A message from B or C opened the group again on D, empty. Every server of the roster
had now reported, and two were intact, so the board went on from C's log, without its last edits and without its seal.

The run was within the assumptions, with one old disk and no lost one. The erasure had made D a lost disk that nobody counted.
[An earlier fix](excerpts.md) had only kept such a replica out of the old views, and only until the server restarted.

## Options

- **Count the erased replica as a lost disk.** That would weaken the promise, since every deletion would then use up the tolerance of its roster.
- **Open no group until the mirror lists it.** That needs no table, but a wiped server or a newcomer would wait for the directory.
- **Keep each tombstone for ever.** That costs a ledger for each deleted board.
- **Keep the group's number (`DeletedGroups`).** This was chosen. It costs a few bytes for each, and the directory's limit of a million boards in a cluster's life bounds it.

A wrong mirror, or a directory that has lost edits, must be able to take a deletion back. So the server admits the group if its mirror
lists it. The mirror is saved late and may go back in a crash, so it must also have reached the `seq` at which the server knew of the deletion.
A founding that was given up is not recorded, because it never took an edit.

## Evidence

With this change alone the seed runs as before until D refuses the group, and then passes.
`ExcerptTest.aDeletedBoardStaysDeletedThoughItsServerRestartsAndAnotherGetsAnOldDisk` breaks promise 2 without it.
`aDeletedBoardStaysDeadThoughANewExcerptSaysNothingOfIt` used to wait until the group was opened again. It now requires that it is not, and keeps its other assertions.

## A wrong guess

We first read the failure as one of the directory's own group. It was the first board's, and the deletion showed only in the trace.

## What a review found

The review found no fault in the design. The record precedes the erasure in the log, and a damaged record counts as a lost disk.
Both scenarios fail when `DeletedGroups` remembers nothing, so the changed one still reaches the invitation that it used to wait for. It now also requires that edits were sent.

Three parts could be removed without failing the scenarios for excerpts and deletions. `ErasedGroupsTest` now covers two: the checkpoint of `DeletedGroups`, and the promise
that `TombstoneStore` keeps for an erased group, which the changed scenario no longer reaches. No test yet takes a deletion back.
