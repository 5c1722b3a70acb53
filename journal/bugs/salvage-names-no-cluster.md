# Pinned servers restored another cluster's salvaged board

## How it showed

An independent test of the operator's tools gave empty, pinned servers a file that `salvage` had made on another cluster. They restored it, and took their own cluster's lineage.

## Cause

The file named no cluster, like the oldest backups, which a pin lets pass.

## Fix

`salvage` writes the id of the cluster that the log belongs to.

## Tests

`OpenLossesTest.aSalvagedBoardNamesItsClusterSoThatAPinCanRefuseIt`.

## Cost

None.
