# One edit beside a large hold froze a berth plan's servers

## How it showed

Two lawful multi-board edits of 5,000 calls each stopped three servers for 35 s, and again at each restart.

Found by the review of `c04ea8f6`.

## Cause

`Holds` scanned a list of held windows for each call and crane, and removed them in the same way. `Draft` recounted a call's cranes at each amendment, and kept several objects for each crane of each call.

## Fix

`TimeReservations` keeps the calls sorted, each with the set of its pieces, for holds and drafts alike. A stored call's cranes stay in their array, and unchanged cranes are not counted again. Every outcome is as before.

## Test

`BerthPlanTest.largePartsAreHeldBesideEachOtherInLittleTime`. `BerthPlanPropertiesTest` compares the outcomes with a naive plan's.

## Cost

None.

## The attempt to break it

The same work needs no hold and no large edit: [a flood of small ones](expensive-edits-freeze-servers.md) stopped other boards for 30 s. That file also has the fix for the largest edits.
