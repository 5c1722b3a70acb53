# Guarding the names that an edit uses

An edit that gives a call a berth or crane also sends the list from which the name was chosen, in the existing guards `ifBerths` and `ifCranes`. Since format 13 the servers [insist on that](#edits-without-a-guard) for a name that has been renumbered.

## The problem

A call holds only names. A booking of B3 that was prepared before B2 and B3 swapped their names, and was ordered after that, got the other berth. [The earlier fix](../bugs/renumbering-moves-a-ship.md) protected only the bookings that were ordered first.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep the `seq` of the last `equip` in the plan's JSON, and guard on it | It rejects after every renumbering. | It changes the state and hash of a board, so a client that computes the hash by the published rules diverges. Old logs would need a replay rule, and the number would have to be renewed after a loss. |
| Keep that `seq` outside the JSON | The hash stays. | Snapshots and backups are the JSON. A replica that was restored from one would judge an edit differently from one that replayed the log, and no hash would show it. |
| Guard on the lists | It needs no new state. Holds, the TypeScript model and the property tests already cover these guards. | An edit carries up to two lists, and takes the servers' general path instead of the one for a single call. Adding a crane also rejects an edit that is under way. |

Only the last was built. None was timed: the guard is on edits that people make by hand, and a drag along a berth or a new note has none.

## Why the lists are enough

The earlier entry said that no guard could close the case, because two empty berths can swap both their names and their places, which leaves the state as it was. That is true of the state, but it took a berth to have an identity that the plan does not record.
A list gives the order along the quay. If it equals the list that the planner saw, the name stands at the same place between the same neighbours, and the ship lands in the lane that they chose. Such a renumbering has the same result as moving the calls of the two berths, which no booking is guarded against.
Any renumbering that changes where a name stands changes the list, and the edit is rejected.

## Moves and undos

The guard is in the part that books the call, so it is checked when that board votes. While the part is held, a change of the quay is `held`, so the lists cannot change before the move is applied. Guards do not hold each other.
The inverse of an edit adds the guard itself, since an undo can be overtaken by a renumbering like any other edit.

## Edits without a guard

A program that sends no guard still got the new bearer. That was long taken for unavoidable, since its request is the same before and after the renumbering. But renumbering is an extension, so the API does not demand that either request is confirmed.

The plan now lists the names that an edit has marked as reused, and rejects their use without a guard. This is close to the first option above, but only boards that have been renumbered pay for it. Their state and hash gain a part, which an earlier TypeScript client does not know, and their edits with text leave the fast path.

- A name leaves that list when it leaves the board, which bounds the list. Its bytes do not count towards `full`, so a part that was held before the upgrade still fits.
- A new version of the app would have left existing boards out. The board's format turns the record on instead. The check needs no switch, since older states have no such names.
- An event does not say in which format it was applied. A restore finds the switch by the first hash that differs. The TypeScript model always records, so before `upgrade finalize` a renumbering costs it a snapshot.

## Test

`quay.test.ts` covers a booking, an amendment, a move and an undo, for berths and for cranes, and the renumbering that leaves the list as it was. `BerthPlanTest` covers the held move.
