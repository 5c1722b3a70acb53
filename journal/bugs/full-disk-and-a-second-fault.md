# A board with one full disk stalled although a majority could work

## How it showed

Two of 100,000 fresh seeds failed the check that a board with a working majority makes progress. Neither lost an edit. Both had a roster of four with one full disk, so that a majority needed every other member.

Found by the random simulator.

## Cause

- In seed 20039029 the full member won the race to coordinate a view change. It had no room for the entries up to the cut, and waited for room without a limit. The others stayed wedged behind it.
- In seed 20080395 the view that removed a server omitted it, because the three that stayed were a majority of both rosters. One of those was full and could not flush, and the sequencer did not take the leaver back.

A third case was found by reading. A board of five with two full disks could shrink to a roster of four, in which only two had room.

## Fix

- A coordinator whose fetch waits for room gives up as soon as another member says that it could lead (`CoordinatingPhase`).
- A view keeps a leaver unless the staying members that have room are a majority of both rosters (`Configuration.installersAmong`). If a disk fills later, the leaver is admitted like any joiner (`WorkingPhase.admitBeforeInstalled`).
- A roster that has a majority with room is not changed to one that has none (`Reconfiguration.dueRoster`).

No quorum rule has changed.

## Test

`FullDiskAndASecondFaultTest` has a scenario for each, and replaces the replays of the two seeds. With only this fix applied to the code that they failed on, both seeds pass.

## Cost

A board that is to shrink waits for room to be made, if it would otherwise stop.

## The attempt to break it

The three rules were read for a drain or a repair that they could hold up for good, with a full or a dead server in either roster. None was found. No new scenario was written.
