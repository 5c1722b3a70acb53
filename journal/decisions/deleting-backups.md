# When a backup may delete the file that it replaces

## The problem

A scheduled `backup FILE --without-history` destroyed the last copy of confirmed edits. One run saved an edit, two of the board's three disks were lost, and the next run saved the survivor's state under a higher `seq`. The rule saw a loss only as a jump in the new file's history, and there was none.

Reading the rule for more cases of that kind found five:

- A deleted board excused its file. Yet `board delete` is how an operator ends a write-off, and `accept-loss` sometimes runs it by itself.
- The command's clock alone decided what had expired.
- An edit without a time, or with a slow clock's time, counted as expired at once.
- A file whose first bytes were damaged was not taken for a backup, and was overwritten.
- Of two overlapping backups, the older could end up as `FILE`.

## The options

These were weighed by reasoning, and only the last was built.

| option | against it |
| --- | --- |
| Delete nothing, and offer `--keep N`. | The disk fills, and then there are no new backups. With the option, the last copy goes after N runs. |
| Compare the states' hashes. | They differ after any edit, and the running hash can be made to collide. |
| Record each board's era, and keep the file whenever the eras differ or are unknown. | Each loss and each deletion leaves a file that the operator must delete. |

## The decision

Within one cluster and one era a board has one order, so a higher `seq` proves that the later state comes from the earlier. `OriginBackup` asks each board for its era after the cut, and records it only if the cut lies within that era. A kept copy has no era and never changes, so the SHA-256 of its state stands in. A running hash that differs keeps a file, and one that agrees proves nothing.

A lock lets one backup run to a file at a time. Letting both run and ranking them by their start would have needed trust in a clock, and a lock around the rename as well.

A backup fails if it left out history that the cluster may have. It succeeds if the cluster itself has lost the history, because no operator can mend that, and every backup would fail until the gap had expired. A written-off board is listed as missing and fails nothing for the same reason: `FILE` would otherwise grow stale for all other boards.

## What it costs

One more request for each board. A fleet that deletes boards daily keeps every daily file until somebody deletes it, and so does a cluster whose upgrade to format 13 is not finalized.
