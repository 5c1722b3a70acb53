# The history in backups

## The problem

History is confirmed data, and [a restore dropped it](../bugs/a-restore-has-no-history.md). It can be thousands of times the size of the states, and must not keep those from being saved.

## The options

These were weighed by reasoning, and only the chosen ones were built.

| question | chosen | also considered |
| --- | --- | --- |
| Where it is kept | In the same file, which is first published with the states alone. Earlier releases ignore the further records. | A second file: scripts that copy or stream one file would lose it. One pass: a full disk or a kill would cost the states. |
| How it is read | As ordinary pages, so that any replica of any release serves them. | The archive's files: they mix boards, and differ between replicas. |
| How it is restored | Through the board's own order, before it opens, so it is as durable as an edit and the upload can resume. | Straight into each replica's archive: that needs its own durability and resumption. After opening: a new edit would have no place in the history yet. |
| The numbers | Old edits keep their `seq`s, and the restore is a jump like that of a loss, which clients already handle. | New numbers just below the restored `seq`: versions and exports would no longer match. |

## What failed

An independent test found three flaws in the first version. It began at one replica's oldest edit, although another kept older ones. It took edits that a loss had just dropped for a jump. And the file with the states alone replaced the last one that had a history, which is now kept until a later backup is whole.
A dead server also made each old board's first page a refusal, so that no history was saved. `RestoredHistoryTest` and `BackupDestinationTest` have a test for each.

## The tallies of moves

The list of half moves comes from comparing two boards' tallies, so a backup needs both as they were at its cut. A board can show only its present tally. `TallyBackup` therefore reads the edits since the cut and takes them out, for those pairs alone that have shared a move in an earlier era, and saves the pairs that still differ. A fleet without losses saves none.

Dropping the runs of the present eras would have needed no reads, since no loss has halved those. But a move that format 12 redid is counted under the present era on one board and an earlier one on the other, and would have shown as a false half.

## What is left

The search for the end of a lost stretch goes in doubling steps, and can pass over a few edits that lie between two lost stretches.
