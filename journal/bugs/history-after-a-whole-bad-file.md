# History was missing after bad sectors had recovered

## How it showed

An independent test made the first file of the log unreadable on all three servers of a board. They started, and declared edits 1 to 159 lost from the history. The edits stayed lost after the file had recovered. We blamed the size of the bad area, and refused to start beside a whole bad file.

## Cause

The size does not matter: `RecoveredHistoryTest` shows the loss with a tenth of the log. A history's files are found only by a random id, in a ledger that is written once and then rests near the start of the log. The replica's own ledger is whole again from its next checkpoint on. So bad sectors *before* that checkpoint leave an intact replica without the id, and it begins a new history.

A later start took the id back only together with a replica that was not intact. It then removed the image, and the old files, which had no owner, were swept. The earlier scenarios missed this because their tiny logs rewrite the id all the time, and did not read the history.

Kept copies from an image had the same gap. Such a copy was also dated at the start itself, which made it pass for its group's present replica, whose history it took.

## Fix

| Option | Result |
| --- | --- |
| Refuse to start over a large bad area. | It takes sound boards offline, and a small area does the same harm. |
| Put the old id back. | The edits that were made meanwhile have the new one. |
| Derive the id from the replica's identity. | The ledger also says which entries are wrong or of a former life. |
| **Open the old history beside the new one** (`FoundHistories`, `FormerHistories`). | The existing copier takes from it the edits that no peer has, in the same era. A kept copy gets it as its own. |

The first version lost a race on one seed in twelve. Edits that only the image's log held are taken back where the first survey misses them, but a survey looks for nothing in a stream whose end is unknown. If a kept copy learned its end during that survey, nothing counted as missing, and those edits were dropped.

## What is left

A kept copy from an image gets no history if its board has gone on with that very history, because only the replica's own ledger was damaged. The edits up to the survivor's last are then in the board's history. Those between that and the copy's checkpoint are in neither, because the new era has replaced them; the copy's state has their effects. Scattered bad sectors cost 4 of 80 edits in one simulated run.

Three fixes were weighed by reading the code. None has been built.

| Option | What stands against it |
| --- | --- |
| Let the copy share the board's history. | The archive knows one owner for each id, and the board's retention would expire the copy's edits. |
| Copy the shared edits when the kept copy is made. | It saves only edits that the board has anyway. If the checkpoint is past the survivor's last edit, the copy still shows none, since `KeptHistory.after` needs them all up to the checkpoint. |
| Begin a new history at `accept-loss` if the log has an image, and keep the old one as a former one. | `FormerHistories` would have to supply edits across eras, up to the survivor's last. It would also have to go on once the kept copy owns the old history, or a sole survivor's board would lose its own. |

Only the last ends the loss, because it acts before the new era replaces any edit.
