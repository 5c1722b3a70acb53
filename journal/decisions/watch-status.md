# When a watcher is told of a stall

**Decision:** A server tells a watcher that a board is stalled only after it has asked every member that it can reach,
and none has a live feed.
**Commit:** `bf8ba183`. **Status:** still holds.

**The problem.** A browser test failed once on a loaded machine. After a partition had healed, the page showed "Live",
a planner dragged a ship, and no edit arrived. The failure left no trace, and 94 repetitions under CPU load all passed.
But we recorded the page's WebSocket frames in those runs, and in 4 of them the server sent `live`, `stalled` and
`live` after the heal. The second stall lasted up to 300 ms. A page is read-only during a stall, so a drag that begins
then only pans the chart. That explains the failure, although we did not see it again.

A replica that hears from a majority again first believes that a view change is under way, and a feed from it counts as
live. It then learns that the others work in a view without it, and is stalled until it has rejoined. The subscription
passed that stall on at once, and looked for another feed half a second later. Meanwhile its server could forward edits
to the majority. The same happened to the watchers of any server whose feed came from a member that was cut off.

**The options.**

| Option | Why, or why not |
| --- | --- |
| The page waits before it turns read-only | It needs a timer in every client, and delays the news of a real partition. |
| A replica that is left out does not count as stalled | It must still refuse edits at once, so that they go to the other members. |
| A stalled replica stays stalled for its watchers until it is a member again | It does not help a watch that begins on such a replica, or one whose feed stalls while the group works. |
| **A live feed closes when its replica stalls, and the search that follows skips stalled feeds in its first pass** | It needs no timer and no new message. A real partition is reported one pass over the roster later. |

**The result.** `WatchStatusTest` heals a simulated partition after each of 61 durations. Before the change the status
flapped after 4 of them, and now after none. When each of five members in turn was cut off from the others, a watcher
on a sixth server was told of three stalls, and now of none. With real servers and a browser, the status did not flap
in 78 further repetitions under load.

**Wrong guesses.** We suspected the client's backoff, and the banner, which shifts the chart when it disappears. No run
showed an edit waiting in the client, and the banner goes in the same frame in which the page says "Live".
