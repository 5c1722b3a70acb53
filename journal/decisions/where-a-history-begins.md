# The replica that lacks old edits asks its peers

**Decision:** before a replica answers a request for "the oldest", it asks its peers for the edit before its own oldest. It refuses if one has it or may have it, and the request then goes to the next member. A watcher waits on the same verdict.

## The problem

[One replica's history passed for the board's](../bugs/one-replicas-history-passes-for-the-boards.md). In one test a filter began at edit 1,500 of 3,000 through one server, and at edit 1 through the others.

## Options

None was measured. They differ in what they can know.

| option | verdict |
| --- | --- |
| The client's server begins at 0, and follows each 410. | A 410 needs every member. So one dead server would stop all filters and new consumers on each board that is older than its retention. |
| The client's server asks all members, and takes the best answer. | It rebuilds three states for one, a filter's answer does not say where it began, and the roster may be a cached one. |
| The replica asks its peers. | Chosen. It has the true roster, learns why a peer lacks an edit, and sends nothing that the previous release does not understand. |

## The rule

Silence is tolerated only where no member has to keep the edits: they have expired, they are known to be lost, or the board was restored without them. Otherwise every other member must say that it lacks them, and must not be copying.
The directory is exempt, since its mirrors need only a snapshot.

## Cost

- On a board whose first edit has gone, these requests take up to two more round trips.
- If members have cut edits for room and another is silent, filters without `after`, the retention and new consumers are refused, and a watch from before the cut is stalled, until it returns or is replaced.
- A cut by the previous release looks like a restore without history. Peers that answer are still asked, but a silent one is not awaited.

## What is left

A `local` watch still gets a snapshot when its replica catches up by one. Sparing only the watchers that had been sent nothing did not help, since a replica usually fetches a few edits first.
Sparing all would give them edits of views that they were never told of, although such a watch is meant to show one server's own deliveries.
