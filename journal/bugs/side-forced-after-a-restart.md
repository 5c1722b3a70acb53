# An edited side that was forced on a restarted server loses to a later side that nobody edited

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

A board had three servers, each with the same three edits, and all were cut off from each other. One restarted, was forced to go on with `accept-loss`, and confirmed an edit. Another was forced later, and never edited.
At the heal the edited side was set aside, although [it should go on](../../docs/recovery.md#when-lost-servers-return). Its edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on exactly those boards of which the restarted server had delivered fewer than three edits. Without the restart nothing was lost.

Found by a tester who tried to break [the fix for several losses](contest-after-several-losses.md), on real servers.

## Cause

The tester found this by reading the code. `Reconfiguration.force` records in the mandate what the replica has delivered. After a restart that can be less than its log holds, and the replica applies the rest before its `seq` jumps.
The mandate therefore says that the side left the common chain earlier than it did. `LocalEdits.areAllKeptBy` on the later side finds edits beyond that point, takes them for edits that the asker lacks, and insists.

## Fix

A stance now says where the asker has really left the common chain: the `seq` before its jump, and the number of the view before it (`Departure`). A board records that view with each jump, and remembers the view of its last edit.
A replica concedes if its last edit lies neither after that `seq` nor in a later view.

The `seq` alone would not do. The asker may have applied an edit that it alone had logged, at a `seq` that a later view gave to a confirmed edit. With the view, this is the comparison by which a view change chooses a log:
within one view all logs are prefixes of one order, and a later view begins with all that an earlier one has confirmed.

A side that was forced also contests if it has an edit after its own departure. It used to compare with the other side's alone, which lies higher if the common chain has overtaken a third side in between.

## Test

`RepeatedLossTest.aWorkingSideThatWasForcedAfterARestartGoesOn`. `aSurvivorKeepsAnEditInWhosePlaceAnEarlierSideHasLoggedAnother` fails if the views are not compared.

## Cost

A board's snapshot has one more number, and one more for each jump (disk format 10). A stance has two more (wire 7).
A jump or a last edit that is known only from a snapshot of an earlier format has no view, and is judged by the mandate as before.

## The attempt to break it

A tester played 288 random stories with three sides and restarts on real servers. In those without moves, no edit was lost where only one side had edits.
