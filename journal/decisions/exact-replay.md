# The replay log of a user's app has every call

## The problem

A guard rebuilds a user's state from a base and a log, after a throw and from every snapshot. The log had only the applied edits, with a held part at its commit. An app that noted a tariff in `hold` therefore replayed to another hash, and every replica lost the board, without any fault. It stayed lost after a restart, since the checkpoints held the same log.

[Two earlier fixes](../bugs/replay-asks-for-a-hold-too-late.md) had searched for a place at which the hold is granted. Each met an app that the search did not suit. Rejected edits, released holds and reads were missing from the log as well, and any of them can leave a mark outside the JSON.

## The options

| option | verdict |
| --- | --- |
| Rebase after each held part | It costs each move the whole state, and leaves rejections and releases. |
| Rebuild after each call that is not logged | It costs each rejection a restore and a replay. |
| **Log every call** | Chosen. A rejection costs a list entry, as an applied edit does. |

The rule is that a call is either logged or followed by a rebuild. Trials without room take the second way, since they cost a rebuild anyway. `hash` is called once after each step, both live and in a replay.

## What needed thought

- **Open holds.** A snapshot's log restores them, and `holdAgain` only hands them out. Asking the app again would be a call that the other replicas never made. A new base does ask again, but at the same place in the order on every replica.
- **A call that throws** is not logged. If it was to end a hold, the grant must stay, since later calls may depend on it. The log then gets a step without a call, and a new base frees what the app had reserved.
- **Reads** are not in the group's order. Rebuilding after each would multiply the cost of every read, for the sake of apps that break the contract. So a log notes up to 1,024, which do not count towards its length. A replay first tries without them. The replicas of such an app can still differ, but each state can be rebuilt and copied.
- **The switch** happens at a board's first edit or hold in format 13, with a new base from the live state. Replaying the older log there would have lost the very boards that the change is for.

## Test

`ExactReplayTest` has an app on which every call leaves a mark. A replica that is restarted, mended, backed up and read between the calls must answer like one that is left alone.

## What is left

A backup copies each board, and rolls it forward through its history to a consistent cut. The history has only the applied edits, so for such an app that can give another hash, which the restore refuses. The live board is unharmed.
Copying the board again at the cut would narrow this, but a move can still push the cut beyond any copy. That has not been built.
