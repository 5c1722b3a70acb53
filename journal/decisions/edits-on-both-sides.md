# No rank takes confirmed edits out of service

**Decision:** a side serves beside another only if it outranks it **and** the other has no edits of its own that no command has given up (`OwnEdits`). Otherwise both are fenced until the operator adopts one. A restore can be a `--trial`, which always gives way.

## The problem

`Verdict` ranked two directories by whether they work, and then by descent. Three independent tests each booked a berth twice, because the loser had confirmed an edit and the winner went on without it: [a sole survivor](../bugs/sole-survivors-edits-leave-service.md), [a restore without `--replace`](../bugs/restored-clusters-edits-leave-service.md), and [a second cluster on wiped seeds](../bugs/init-on-wiped-seeds-without-a-pin.md).

Two things must still hold. A stray server without edits stops nobody, and a server that was truly lost stops nobody when it returns.

## What counts as a side's own edits

| Option | Verdict |
| --- | --- |
| Fence both sides whenever they meet. | Every returning lost server would stop the fleet. |
| Compare each board's log with the other side's. | It is exact, and too strict. A busy board logs on a bare majority, so after a true loss under load the lost servers nearly always have edits that the survivor lacks. The operator has given those up. It also needs a query for each board in every meeting. |
| Let a side with edits claim that it works. | It needs no new field, but `Meetings` believes a side that has found it working, so a stray would take over a fleet. |
| Record the first change in the directory. | Either that edit waits for the directory, or the record can be missing. |
| **Each lane logs the cluster's id before its first change under that id, and remembers when it last confirmed an edit.** | Chosen. |

The id settles the question for a recovered, restored or second cluster. Its record precedes the edit in the same log, so a sole survivor that crashes cannot have one without the other. A change counts when it is admitted, even if it is then rejected.
Only the servers that took the request have that record, and they may be silent at the meeting. So a recovered directory that serves with two or more members always counts as changed. A restored cluster must not, since an unused drill would stop the real one. Its servers look at their replicas instead.

An ancestor's edits count if it confirmed them after the recovery. It says how long ago its last one was, and the descendant knows how long ago it left. Both are durations, so the two clocks need not agree.
The first version kept them in memory, and a restart of either side then hid the edits. They are now logged as times of the server's own wall clock. The ancestor does so at most once a second, and only while it misses a server, because otherwise a lightly loaded lane would pay a second sync for each edit.

An ancestor without a working directory may merely have missed the recovery while its own boards went on. It counts only if some era names it as lost, or if its request to join was refused because of a board. Otherwise it joins by itself as before.

## What a replica that did not answer knows

At first only the server that answered noted the time, so [its absence hid the edit](../bugs/lost-servers-changes-go-uncounted.md). These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Note the time when a replica applies an entry of a view that has its own process. | That tells fresh entries from replayed ones. But a follower applies them up to 2 s late, so lost servers that were paused would stop the fleet on waking. And one whose sequencer dies never learns that the last entry was confirmed. |
| Note the time when it logs one. | It costs every edit something, and a paused server's socket still holds old entries. |
| Use the board's own time. | Reads as of a time and the forgetting of outcomes advance that too, and a label does not. |
| **Read the time of the last client's change from the state and the undelivered entries, at the meeting.** | Chosen. It costs an edit one assignment, a snapshot 7 bytes, and a meeting one pass over the server's replicas. |

That time is a wall clock's, so each side judges it by its own clock, and either may find it recent. One clock that was set forward therefore hides nothing. A time in the future counts for nothing, so a clock that has fallen back by years stops nobody. A clock that is behind by more than the time from the last edit to the recovery, but not by more than that edit's age, costs one `server adopt`.

## The kind of a restore

Making a flag mandatory would break every existing script, among them those that are run in an emergency. A restore without a flag is therefore the safe one: it says nothing about which cluster is to serve, and if both have a claim, neither does. `--trial` is the word that its edits do not matter. Repeating the command with either flag ends the wait.

## Wrong guesses

- The check of a request that was under way at the fence also noted changes, and it sees the directory's own edits. Every restored cluster then seemed to have edits. `Fence.admit` and `Fence.refusalOf` are now separate.
- We first counted any recovered directory of two members as changed. A stray that had given way, and then gained a member, stopped the fleet. It now counts only if it was not fenced at the time.

## What it costs

- A mistaken `accept-loss` of the directory on a stray server, followed by one edit there, stops the whole fleet when they meet. So does a stray pair without edits of which one is silent, and a forgotten server of a retired cluster with the same secret and seeds. One `server adopt` or wipe ends each.
- A drill with the real cluster's secret needs `--trial`.
- One small record for each lane and cluster id, and one a second while a server is missing.

## What is left

- Under one directory, a board's latest era still goes on whatever the lost servers have confirmed since, and so does a cluster after `restore --replace`. This was an assumption, and is now listed as a bug. The evidence is there: a frozen replica's last change is later than the new era's beginning. But acting on it needs a fence for one board, which the new era must order, and a command that lifts it, since `server adopt` concerns directories. The board's clients have also been served for the whole partition by then. It has not been built.
- A change is known only to its answering server if its board's clocks were tied, so that it has no time, or if it lies in a log that its server has no memory to open.
- A purge on the lost or the restored side is not dated. `server adopt` lists it.
- Both sides serve until they meet.
