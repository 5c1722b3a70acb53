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

## The kind of a restore

Making a flag mandatory would break every existing script, among them those that are run in an emergency. A restore without a flag is therefore the safe one: it says nothing about which cluster is to serve, and if both have a claim, neither does. `--trial` is the word that its edits do not matter. Repeating the command with either flag ends the wait.

## Wrong guesses

- The check of a request that was under way at the fence also noted changes, and it sees the directory's own edits. Every restored cluster then seemed to have edits. `Fence.admit` and `Fence.refusalOf` are now separate.
- We first counted any recovered directory of two members as changed. A stray that had given way, and then gained a member, stopped the fleet. It now counts only if it was not fenced at the time.

## What it costs

- A mistaken `accept-loss` of the directory on a stray server, followed by one edit there, stops the whole fleet when they meet. So does that stray's old disk, a removed stray that returns, a stray pair without edits of which one is silent, and a forgotten server of a retired cluster with the same secret and seeds. One `server adopt` or wipe ends each.
- A drill with the real cluster's secret needs `--trial`.
- One small record for each lane and cluster id, and one a second while a server is missing.

## What is left

- Under one directory, a board's latest era still goes on whatever the lost servers have confirmed since. That is the operator's command and no ranking, as is `restore --replace`.
- A wall clock that is set forward during a restart makes the ancestor's last edit look older, and the descendant may then serve, as the command has said.
- A label or a deletion on a restored cluster is known only to the servers that took it. While all of those are down, the old cluster may serve.
- Both sides serve until they meet.
