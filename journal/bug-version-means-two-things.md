# After an accepted loss, a version from a lost edit matched an edit that the survivor had logged

## How it showed

A sequencer was cut off just after it had logged an edit. The others confirmed another edit at the same `seq`, and then lost their disks. An `ifVersion` from that lost edit overwrote the survivor's.

## Cause

A survivor applies the rest of its log before [`seq` jumps](bug-seq-reused-after-a-loss.md). It cannot drop those entries, which may have been confirmed, nor renumber them, since later ones may name their versions.

## Fix

The first view of an era says how far its coordinator had delivered (`View.certainProgress`). The later entries are applied as before, with the same outcomes.
At the jump, a berth plan then gives each call that they wrote the jump's own `seq` as its version (`VersionedState`), which no edit has had.

## Test

`SurvivorsTailTest.aVersionFromALostEditMatchesNoEditThatTheSurvivorHadLogged` and `aVersionThatNoLostEditCanHaveHadStillMatches`. The random simulator checks the renewed plan, and that no lost `seq` counts as certain.

## Cost

A field in the first view of an era. The state and its hash may change at the jump, where watchers get a snapshot anyway. A client whose edit was among those entries may be told `changed` once, although nobody wrote the call.

## What is left

A call that a multi-board edit holds at the jump keeps its version, because the held part may name it, and must still apply. If that part is then released, the old version can match.
`SurvivorsTailTest.aVersionFromALostEditMatchesNoCallThatWasHeldDuringTheLoss` is expected to fail. A call also keeps its version if the longer number would overfill the plan, and a user's app that takes versions from `seq` is not told to renew them.
