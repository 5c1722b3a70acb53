# Who sends an edit that is in the browser's store

**Decision:** An edit is on one client's shelf. Another client of its subject and cluster takes it when that one seems to have gone, and it is safe to be wrong about that.

**The problem.** Stored edits were [applied after newer ones](../bugs/stored-edits-come-after-newer-ones.md). Releasing the lock on `close` mends only the reported case. The same happened if the second tab was open already, and if a tab took the edits of one that still ran.

| option | verdict |
| --- | --- |
| One tab sends for all | It needs Web Locks, which plain HTTP lacks, and a frozen tab would stop the others. Not built. |
| Drop an edit once a newer one has been sent | It loses edits that have nothing to do with the newer one. Not built. |
| Look for edits that were left, before each edit that begins a pipeline | Chosen. They get their own outbox (`Leftovers`), since they must go before edits that are queued already. |

Where no lock tells whether a client runs, a roll call on a `BroadcastChannel` does. A frozen tab does not answer, and loses its edits. When it wakes, its writes of those fail until they have left the database, and that holds back its newer edits.

The database keeps its version, because a tab of an earlier release would block an upgrade, and could not open the result.

## What failed

The tests of `tabs.test.ts` broke the first design three times.

- A client looked for more edits while those that it had loaded were still open, and sent the later ones first. It now waits for those.
- One client's edits were split over two shelves, and two clients sent them side by side. Whoever takes some of a maker's edits now takes all.
- An edit that was taken over has a higher id than the taker's own, so a reload put it last. A row now says that it was taken over.

Two tabs that both run have no order between their edits, like two users.
