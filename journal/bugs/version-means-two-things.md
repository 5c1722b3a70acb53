Partly superseded by [No `seq` means two edits](../decisions/no-seq-means-two-edits.md): a survivor's last edits now get new numbers too.

# After an accepted loss, a version from a lost edit matched an edit that the survivor had logged

## How it showed

A sequencer was cut off just after it had logged an edit. The others confirmed another edit at the same `seq`, and then lost their disks. An `ifVersion` from that lost edit overwrote the survivor's.

Found by a reviewer who tried to break [an earlier fix](seq-reused-after-a-loss.md#the-attempt-to-break-it).

## Cause

A survivor applies the rest of its log before [`seq` jumps](seq-reused-after-a-loss.md). It cannot drop those entries, which may have been confirmed, nor renumber them, since later ones may name their versions.

## Fix

The first view of an era says how far its coordinator had delivered (`View.certainProgress`). The later entries are applied as before, with the same outcomes.
At the jump, the board lets go of its holds, has the state give each item that those entries wrote the jump's own `seq` as its version, and takes the holds again (`VersionedState`). No edit has had that number.
A hold that is taken again does not test versions, here or after a restore, so a held part that names the old one still applies. The longer numbers may take a berth plan over its size limit, and it may then not grow.
A user's app that keeps `seq` as a version implements the same interface.

Giving the tail new `seq`s, or dropping it, would need no help from the app. But under load nearly every survivor has a tail of edits that were confirmed at their `seq`s, and it sees the same whether they were or not.
Dropping them breaks P112. Renumbering them breaks P40, and turns a confirmed edit that names the version of an earlier one into a rejection.

## Test

`SurvivorsTailTest`, `BerthPlanTest.aPlanThatRenewedVersionsOverfillIsRestoredAndKeepsItsHolds` and `GuardTest.anAppRenewsItsVersionsAfterALossAndThatOutlivesARestart`. The random simulator checks the renewed plan, and that no lost `seq` counts as certain.

## Cost

A field in the first view of an era, and in disk format 9 a new marker for that view. A view of format 8 is replayed by its own rule, which skips held calls (`Format8Versions`).
The state and its hash may change at the jump, where watchers get a snapshot anyway. A client whose edit was among those entries may be told `changed` once, although nobody wrote the call.

## What is left

A user's app that keeps versions must implement two more methods, as its contract now says. If it does not, the server [renews what it can](undeclared-versions-match-after-a-loss.md).

## The attempt to break it

An edit that named a lost version was sent to the survivor before it noticed that it was cut off. It [was applied before the jump](survivors-tail-names-a-lost-version.md), which is fixed.
