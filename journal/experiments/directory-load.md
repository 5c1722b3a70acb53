# Bounding the directory's load

**Decision:** Requests reach the directory only along the tree of keepers, in batches with one in flight, and a request starts heartbeats to one server at most. **Commit:** "discovery: bound what the directory's members receive". **Status:** still holds.

## The problem

On 800 one-core machines, `init` never succeeded when all servers had started together, and 26 clients made 189 of 20,000 boards.
Each member of the directory received 10,000 datagrams a second, and still did after the clients had gone.
`./tessera simulate starved` shows both collapses with 200 servers. There were five causes:

- Any call or watch monitored its whole roster, so every waiting server sent heartbeats and probes to every seed.
- Every server sent its own changes and barriers straight to the members, with no limit on how many were open.
- Nothing bounded the foundings under way, and after one second every founder reported each of them.
- The keeper that had asked for a board could not tell a slow directory from a failed founding, and founded the board again after 10 s.
- Each refused edit asked the directory for a barrier.

## What was built

- **One member is monitored.** `RosterIterator` monitors the member that it will use, and one more after each 40 ms without an answer.
  A forwarded edit also needs to see a majority, or else a minority would answer "unknown" where it must refuse. For that the other members
  are pinged twice a second, and an answer counts for one second, which is within the API's two.
  A server whose clients listen to presence likewise monitors only the relay to which it sends updates.
- **Batches go up the tree** (`DirectoryUplink`). An edit keeps its id on the way, so a retry through another parent gets the first outcome.
  Only the server at which a request began retries it. The members of the directory are no longer parents in the tree.
- **A server with an empty mirror asks one seed** (`JoinAdmission`), without monitoring it. The seed names a keeper, or a time to come back.
- **Foundings are bounded** to 512, in equal shares for the keepers. A request waits for half of its time and is then refused, so that one that
  starts has time to finish. "Overloaded" is not taken to other keepers. Only a server on the roster gives up a founding for its age.
- **Refusals** make a keeper check its mirror at most once a second.

## Figures

They are simulated, with cold one-core machines, and from seed 1. The last section has a worse run. "In" is the datagrams that a seed receives in a second.

| scene | before | after |
| --- | --- | --- |
| `boards`, 200 servers, 5,000 boards | none made in 20 s; 6,400 in, still after the clients quit | all within 10 s; 1,040 in at most, and 320 afterwards |
| `boards`, 800 servers, 20,000 boards | not run | all within 25 s; 1,270 in at most, and 330 afterwards; no suspicion |
| `join`, 200 servers, `--seed-cost 4` | not founded 30 s after `init`; up to 3,900 in | all ready within 10 s of `init`; 800 in at most, and 37 afterwards |
| `join`, 800 servers | not run | all ready within 5 s of `init`; 2,000 in at most, and 40 afterwards |

The figures for `join` after the change include a trial backoff of hellos and link probes to silent peers, of which only the first was kept. With the real client in the simulator and the new failure
detector, 800 servers were again ready within 5 s of `init` (930 in at most), and 200 servers made 5,000 boards within 10 s (1,070 in at most).

`LargeCutTest` failed on one seed of 200 after the change, and on none of about 190 before it. The test reads once, straight after 9 MB of writes, and the read was refused as overloaded
while a follower lagged. It still fails on seed 122, and the cause is not in this change. The simulator's log segments have 128 KiB, so a large edit can
outrun the creation of spare segments for a moment. A heartbeat that is composed in that moment reports a disk without room, and the peers believe it until the next heartbeat.
When two members have done so, all three refuse the read's fence. This was [fixed later](waiting-for-a-spare.md).

## Options and wrong guesses

- **Slow heartbeats for every server that is only called** would have delayed the failover of a forwarded edit from 0.4 s to over a second.
  The one member in use therefore keeps fast heartbeats, which mostly ride on the calls.
- **No check at all after a refusal** was rejected. A keeper whose parent is cut off from the directory learns only from a barrier that its mirror is behind.
- **One directory edit for a whole batch** would save more, but each change needs its own outcome. It was not needed.
- We first let a joining server monitor the seed that it asked. A late seed was then suspected and probed, 500 times in five seconds.
- We expected that asking less would be enough for `join`. With seeds four times slower, it was not: hellos that never backed off beyond
  200 ms kept the seeds full. The backoff for silent peers is needed as well.
- A seed first gave out times up to 30 s ahead. Servers do not spread evenly over the seeds, so 800 took 20 s to join, and not 5 s.
- A joining server first waited up to a second for the seed that it asked, so a dead seed delayed it twice as long as before (`QuorumLossRecoveryTest`, seed 6).
  After a prompt answer, the next wait is now the 375 ms in which a monitored seed would be suspected. Using that wait always doubled what slow seeds dropped in the first 15 s of
  `join` with 200 servers and `--seed-cost 4`. With or without either change, that scene now has no server ready after 30 s (seeds 1 and 2), so its figure above no longer holds.
- Which member of the directory monitors which root varies from run to run. A member that was cut off from two of its roots refused to delete their board, although the board
  had a majority (`DeletionTest`, about one seed in eight). It now counts its own suspicions only if a read barrier on the board fails.
- A joining server first always began with an excerpt. In a small fleet it then lacked the whole directory for a moment, which a scenario noticed.

## What still grows with the fleet

This change did not bound a cold start of the whole fleet. [A later one](../decisions/cold-start.md) did, and its figures replace those for `join` above.

A founding that is pinned to dead servers keeps its place in the keeper's share until its request times out.
The members of the directory also hold boards, like any other server.

## Review

An independent review found one defect. The root stamped a change when it sent it, so a change that had waited in an uplink through a long suspension looked new.
In the test, a drain was applied 13 minutes late, after the operator had repeated it elsewhere and undone it. Each server now notes when a change reached it, and drops one that it has held for
over a minute, as it does with [an edit without `at`](../decisions/long-pauses.md). The test covers the queue. The same check on a batch that waits for its parent has no test of its own.
Reading the code showed no false "no such board", because a missing name still costs a barrier, and no second founding or leaked place among the foundings. No existing test was changed.
