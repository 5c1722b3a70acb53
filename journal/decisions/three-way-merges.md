# Undo and apply are three-way merges, prepared by a server

## The problem

The commands and the page each sent a diff between two old states, and hoped that its guards would do. They did not: 37 of 300 random undos in an array moved a colleague's value, and only a revert looked for half a move.

## Where the merge runs

| option | verdict |
| --- | --- |
| In the commands and in the page | Each rule would be written twice, in two languages, and the page has no diff of its own. |
| A field of `POST /v1/diffs` | An undo of a move has several boards, and its answer has another shape. |
| A route of its own, `POST /v1/previews` | Chosen. It changes nothing, so the result is an ordinary edit with the ordinary resends. The cost is that the commands need an upgraded server. |

## Guarding the edit

`ifSeq` guards against everything, but never gets through on a busy plan. A call's `ifVersion` gets through, but cannot say that an id was not booked and moved away in the meantime.
So the first three attempts have `ifSeq`, and later ones only their own guards. Each is prepared anew, which leaves a few milliseconds for such a booking and move.

A document's merge tests each array that it changes, and each object that gains a member, as a whole. Above 16 KB it needs `ifSeq` on every attempt, and may fail on a busy board. An edit of several boards cannot have `ifSeq`, so such an undo needs `--force`.

## What counts as a conflict

- **A call is one unit.** Merging its fields would let an undo move a ship whose note a colleague wrote for the new berth. The cost is that one call's edits are undone only newest first.
- **A change that is already there is a conflict too.** The first design took it as done. But after a second move, one part of the first move's undo then looks done and the other does not, which doubles the ship.

## Arrays

| option | verdict |
| --- | --- |
| Pair elements by index if the lengths are equal | Wrong when a colleague rolls a week of equal values on by a day. |
| Pair them by value if that is unique | It refuses nearly every undo among booleans, and takes a colleague's new 1 beside the old one's place for the same element. |
| Pair them by index, and check in the history that no edit has shifted them | Chosen. Among equal values, every place where an insertion may have been made must be unchanged. |

All but the last were rejected on paper. `DocumentMergeTest` runs 5,000 seeds with replacements only, and 5,000 with insertions, removals and moves. No undo ends wrongly, and over 3,000 and over 500 of them succeed.
