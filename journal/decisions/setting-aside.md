# Setting erased replicas aside

**Decision:** a server copies a replica's checkpoint and later records to another ledger before it erases them, keeps that copy for 7 days of running time, and `tessera salvage` exports it as a backup. **Commit:** group: set an erased replica aside for a week, and check losses that are real. **Status:** the log is now [taken over in place](../bugs/setting-aside-runs-out-of-memory.md), and not copied.

## The problem

`board delete`, an `accept-loss` that names every server, and the return of a server that was removed or declared lost all
erased a replica at once. Each can be the last copy of confirmed edits.

## What to keep

- **The state in memory.** That was my first plan, and it is wrong twice. A restarted server has not applied its last entries, since it cannot
  tell that they were safe, and those are just the edits that the survivors lack (`aLostServerThatReturnsSetsAsideTheEditsThatTheSurvivorLacks`).
  It would also put on disk a state that no second member has vouched for.
- **The ledger, left in place.** That costs nothing, but a ledger is found by its group's number, and a returning server is often added to the same group again.
- **A copy of the ledger.** Chosen. The log keeps a prefix of its changes in a crash, so writing the copy first makes it durable with no new protocol.
  The price is a blocking read on the protocol's thread, of one checkpoint and the records after it. It was not timed.

## When

Setting every erased replica aside would keep a copy of each board that ever moved off a server. So none is kept if the replica has just seen its group at work.
I first tested whether the replica *itself* was at work. That kept 7 of 7 replicas in an orderly removal, because a leaver is left out of the view before it learns of the roster. Now it keeps none.

Age is counted in running hours, which a small ledger records. A wall clock that is 30 days ahead for a second would otherwise destroy every copy.

## A defect found on the way

A replica erased itself only if it heard of a roster *without* it. A disk that was declared lost, and is put back into a server that has
rejoined since, hears of a roster *with* it, and went on from an order that the group had abandoned. Decrees now advance the epoch by a multiple of 2^20, so the era
of a roster tells whether a decree lies between two rosters. A replica that learns of a later era, other than by a decree that names it, logs that it was declared lost, and starts afresh.

## Not done

Export needs the server stopped, since it reuses the offline reader of `verify --data`. A board cannot be undeleted in place, and the time and the limits are constants.

## What a review found

The flag for a replica that was declared lost was read from every replica's saved state, and disk format 6 lacks it. No server could
have started on data of `6a7a74d`. The flag is now optional (`HardStateTest`). Three real servers then started on data of `6a7a74d` that had
been through an `accept-loss`, and went through another.

If both sides of a partition accepted a loss of one board, they shared an era, and one side's confirmed edits were not set aside
(`whenBothSidesOfAPartitionAcceptALossOneGoesOnAndTheOtherIsSetAside`). The two sides now get [different eras](directory-eras.md#what-a-review-found).

A server that returns to many deleted boards copies them all in one turn, and that has not been timed either.
A replica that is erased before it has delivered its board's creation again is set aside without a name, under its group's number alone.

That scenario first gave both commands together, and on one seed in 20 the simulator's witness, which follows one order, took one side's
view for the loss of the other's edits. It now lets the sides go on in turn, and asserts the same. It passes on 200 seeds, and fails without the fix.
