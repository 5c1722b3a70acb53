# A newcomer's stalled disk stops a board that has one member down

This bug is open.

## How it showed

A board of three, with one member down, was admitting a fourth server when that server's disk stalled. Two minutes later the two healthy members still refused edits.

## Cause

A view change must carry on a roster change that it finds in the cut, because some member may have installed it. The roster of four needs three servers.

## Fix

None. Abandoning the change needs proof that nobody has delivered it, and the two servers that could have are the absent ones. Replacing the dead server in one step would
need only the healthy two, but rosters would then differ by more than one server, which the quorum rules and their model assume they never do. A stall is the smaller harm.

## Test

`StalledNewcomerTest`, which is expected to fail.

## Cost

The board refuses edits until the newcomer's disk or the absent member is back, or an operator accepts their loss. Nothing is lost.
