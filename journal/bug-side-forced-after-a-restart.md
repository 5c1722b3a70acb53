# An edited side that was forced on a restarted server loses to a later side that nobody edited

## How it showed

A board had three servers, each with the same three edits, and all were cut off from each other. One restarted, was forced to go on with `accept-loss`, and confirmed an edit. Another was forced later, and never edited.
At the heal the edited side was set aside, although [it should go on](../docs/fleet.md#two-sides-of-a-board). Its edit remained only in the copy that was set aside (P2).

That happened in two runs of two, on exactly those boards of which the restarted server had delivered fewer than three edits. Without the restart nothing was lost.

Found by a tester who tried to break [the fix for several losses](bug-contest-after-several-losses.md), on real servers.

## Cause

The tester found this by reading the code. `Reconfiguration.force` records in the mandate what the replica has delivered. After a restart that can be less than its log holds, and the replica applies the rest before its `seq` jumps.
The mandate therefore says that the side left the common chain earlier than it did. `LocalEdits.areAllKeptBy` on the later side finds edits beyond that point, takes them for edits that the asker lacks, and insists.

## Fix

No fix has been tried yet. The tester proposes that the asker's stance carry the `seq` at which it really jumped, which its `SeqJumps` has.
Such a fix must allow for a logged tail that differs from what the other side applied at the same `seq`s.

## Test

`RepeatedLossTest.aWorkingSideThatWasForcedAfterARestartGoesOn` is expected to fail. The same story passes without the restart.

## Cost

None, since nothing has changed. The proposed fix would change the wire format.
