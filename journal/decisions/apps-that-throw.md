# User applications that throw exceptions, and application versions

**Decision:** When a user's application throws in the middle of an edit, the server rebuilds its state from an earlier
JSON copy and the edits since. An application's version is a digest of its jar, and every server must have every version
in use. **Commit:** `54572f3`, then `97bf9db`. **Status:** still holds.

**The problem.** An edit is in every replica's log before the application sees it. An exception that escaped would
therefore stop every one of those servers, with their other boards, and would stop them again at each restart. Before
this change `BoardContent` caught `RuntimeException` and kept whatever the application had half done. An ordinary exception
leaves the same state on all replicas, but a `StackOverflowError` does not, because it strikes at a different depth in
each JVM.

## Putting the state back

| option | |
| --- | --- |
| Copy the state before each edit | Measured below: about ten to two hundred times an edit. |
| Ask apps for immutable states, or for an undo | The undo is the same author's code, and fails in the same way. |
| Reload the group's checkpoint and replay its log | Free until it is needed. But delivery would have to pause for the disk, and the checkpoint itself rests on `toJson` and `restore`, which may be what throws. Not built. |
| **Keep an earlier JSON and the edits since** | One append per edit, and a new base when the edits reach four times its size. |

CPU time of one amendment, with the berth plan standing in for a user's app. The ranges are over two
runs on a busy shared machine (Java 17), whose noise is as large as the guard's cost.

| calls | bare | guarded | `toJson` first | a failure |
| --- | --- | --- | --- | --- |
| 100 | 3.3–5.9 µs | 3.3–6.3 µs | 33–65 µs | 1.2–1.7 ms |
| 2,000 | 4.4–4.6 µs | 5.2–8.8 µs | 800–1,100 µs | 18–21 ms |

So it is cheap, but not free: it also keeps up to five times the state's JSON. The built-in apps judge
an edit on a draft and have nothing to undo, so they run bare.

That *recipe* is also the board's snapshot. Replicas checkpoint at different moments, so a `toJson` that
throws there could not be handled alike. Now a checkpoint runs none of the app's code. A new base is made
in the course of an edit, the same one everywhere, and is restored before it is trusted; if that fails,
the edit is rejected. What this does not do is reject the very edit that spoils `toJson`. That would take
the fourth column.

## A hold that is broken

At first a part whose `Hold.apply` threw took its `seq` and changed nothing. The move was confirmed with half of it
missing, and only a log line and a counter said so. That is a wrong answer, where a fault may only cost time.

| option | |
| --- | --- |
| Rehearse each part on a copy before voting | A failure's cost, above, on every move. And the state may change before the commit. |
| Take the other halves back | They have been shown. |
| **Try it as an ordinary edit, and else leave it pending** | The contract gives `apply` the same effect, so a fault in the hold alone now costs nothing. |

A committed part that has not been applied is nothing new: that is a board in doubt, and reads, moves, resends and `status`
already know what to do with one. Nor does it need new state, since a committed claim at the head of the queue can mean
nothing else. The price is that each edit of a stuck board pays for another failed try.

## Versions

A version that its author declares gets forgotten, and then two replicas run different code. So it is a
digest of the jar, and part of the app's name in the directory, the log and the snapshots. The jar is
read whole at the start, since a lazy class loader would mix two versions if the file were replaced.

A replica without its app could sit out while its server went on. But it could not checkpoint, so it
would pin the shared log, and placement, repair and forwarding would each have to know who has what.
One rule is simpler: every server has every version in use. Boards are refused until that holds, and a
server that breaks it stops with one line. The price is that a board cannot take a fix in place.

## The kit

It needs no model of the app: the judge of holds is the app itself, on a restored copy that has none.
It catches all 17 bugs planted in `BalanceApp`, and found none in the two built-in apps.
