# A deletion ended edits that nobody had seen

## How it showed

It was a known issue, which an independent test reproduced on real servers. After a mistaken `accept-loss`, of a board or of the directory, the board was deleted while its cut-off majority went on confirming edits. Those replicas were then set aside to expire. No kept copy appeared, and `server adopt` announced nothing.

## Cause

The directory recorded that a group was deleted, and every server ended its replica of that group, whatever its era.

## Fix

The directory records the era that was sealed, and any other replica with logged edits becomes a kept copy (`OrphanFate`). The dry run of an adoption asks the same rule. See [a deletion ends one era](../decisions/a-deletion-ends-one-era.md).

## Test

`DeletionAcrossSidesTest.theEditsOfACutOffMajorityOutliveTheDeletion` and `anAdoptionAnnouncesAndKeepsTheEditsOfABoardThatThisSideHasDeleted`, and the random runs with rival sides.

## Cost

One field in format 12. A deletion from before that names no era, so a server that missed it keeps a copy, which an operator must delete.
