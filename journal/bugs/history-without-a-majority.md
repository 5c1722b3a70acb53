# A replica took a snapshot without a majority, and never copied its history

## How it showed

Seed 420000888 failed at `950043d4`, because a half-applied move was listed as unchecked. On a roster of five, three servers confirmed edits 3 to 30. Then one of them met a fourth, which took its snapshot. Much later `accept-loss` gave up the three. The state survived without the history of those edits, although the donor had been in reach for long.

## Cause

A replica is `CATCHING_UP` until it first works in a view, which takes a majority. In that status it neither copied history nor gave any, because both were tied to `canAnswer`, the rule for showing a state to clients.

## Fix

`Board.hasSoundHistory` is the weaker rule for exchanging edits. It admits a replica that is catching up, unless it awaits an era, is frozen, or has announced a snapshot that it has not restored. A replica in doubt is `DIVERGED`, and stays out. The eras and lineages are compared as before.

Such a replica draws and supports no conclusion. As a copier it marks nothing as lost, discards nothing, and salvages nothing from its own disk. As a donor it gives pages only to copiers, and refuses where a member would say that it lacks them, so that it counts as silent.

The copy waits a second, so that an ordinary join does not share its links with the history, and begins at once when the replica has caught up. What that second gains was not measured.

A history is also [refilled from the kept copies](../decisions/history-from-kept-copies.md) of servers that return. That alone would not do, since they may never return.

## A wrong guess

A donor that had restarted gave 157 of 160 edits, and we took the rest for edits that it could not know to be safe. In fact the snapshot was the donor's checkpoint at 157, and the donor had crashed before it sent the later entries. The history matched the state. `HistoryWithoutMajorityTest` therefore compares the history with the survivor's own `seq`.

## What is left

- The gap remains if the only holders are lost before the copy ends, until one of them returns.
- The simulator excuses such a gap only on a board where a replica still lacked history when it crashed, or was parted from all its peers, within two seconds of a snapshot (`InterruptedCopies`). It excuses no board on which a replica has let those seconds pass beside a peer. It does not match the gap's edits with that snapshot. Our first version let the loss of any one peer suffice, and so excused the very bug, which only a run with the former copier showed.
- Until an upgrade to format 13 is finalized, a donor that is itself catching up gives nothing, because a copier's request looks like any other read by a peer.
