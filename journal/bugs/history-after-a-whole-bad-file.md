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

## A survivor whose history was in sight

A kept copy from an image still got no history if its board had gone on with that very history, because only the replica's own ledger was damaged. The edits between the survivor's last and the copy's checkpoint were then in neither, since the new era had replaced them. Scattered bad sectors cost 4 of 80 edits in one simulated run.

| Option | Verdict |
| --- | --- |
| Let the copy share the board's history. | The archive knows one owner for each id, and the board's retention would expire the copy's edits. |
| Copy the shared edits when the kept copy is made. | It saves only edits that the board has anyway. |
| Refuse `accept-loss` while the log has an image. | If the sectors stay bad, the operator would have to delete the image, and with it the kept copy too. |
| Begin a new history at every start with a damaged log. | Each unreadable last write would have a whole lane's histories copied again. |
| **Begin a new history when a loss is accepted, if the log has an image** (`FormerHistories.spare`). | The old one is a former history, which the kept copy takes as before. It records the last edit that it shares, and supplies the new one up to there, without waiting for peers. |

Until that is done, the replica tells peers that it is still copying. If it said that it lacks those edits, a new member would call them lost.

The change broke a passing scenario, and so showed an older bug that lost confirmed edits. A replica in an image was passed over if a later image had it intact, even in a new era. So any further damage between `accept-loss` and the recovery, or even a first write to a new ledger of the archive, meant that no kept copy was made. Only a later image of the same era counts now (`RecoveredSectorsAfterLossTest.alsoIfFurtherSectorsHaveFailedInTheNewEra`).

The spared history has one owner too, which left two more ways to lose it. Both ended when [history came to be taken back from kept copies](../decisions/history-from-kept-copies.md).
