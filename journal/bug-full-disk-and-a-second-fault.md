# A board with one full disk can stall although a majority could work (open)

## How it showed

Two of 100,000 fresh seeds failed the check that a board with a working majority makes progress. Neither lost an edit.

- In seed 20039029, a board of four has one full disk, and its sequencer can send to only one member. That member reaches all the others, but does not take over.
- In seed 20080395, a board of three has one full disk, and grows to four while another member is handing it over. It stalls a second later, although the three members with room are up.

## Cause

Both have a roster of four, in which a majority needs every member that has room. The first has not been traced further.

The second is probably this, from its trace and the code. The view that removes the leaving server omits it, because the three that stay are a majority of both rosters (`Configuration.installersAmong`).
One of those three is full and cannot flush, so the view is never installed. `WorkingPhase.admitBeforeInstalled` does not take the leaving server back.

## Fix

None has been tried.

## Test

`FailingSeedsTest` replays both seeds, and is expected to fail.
