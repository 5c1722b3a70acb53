# A late copy of a rejected edit was applied after a loss

## How it showed

An independent test had an edit rejected by two replicas, lost both, and sent the same bytes to the survivor. It confirmed them.

## Cause

An edit without an outcome counted as new, although a loss takes outcomes.

## Fix

A board knows when its era began, and does not judge an unknown edit whose `at` is earlier. It answers `expired` with `beforeLoss`, and records nothing. A client that has had no outcome resends the same `n` with the present time, as both libraries do. See [the design](../decisions/outcomes-that-a-loss-takes.md).

A follower that was cut off had such copies itself, and sent them once its era had begun. It now abandons what it has queued when it learns of the loss.

A restore takes outcomes too, so the entry that opens a restored board has the servers' time, from format 13 on. Programs edit straight after a restore, and must not be refused. The check therefore allows 5 s for a slow clock, and passes edits without `at` and those that name the present era. `EraIdsTest` covers that.

## Test

`LostOutcomesTest.aLateCopyOfARejectedEditIsNotAppliedAfterALoss` and `aSurvivorDoesNotSendOnAnEditThatItHadOnlyQueued`. The simulator's `HonestErrors` allows that answer only for an `at` before the era.

## Cost

It needs format 12. Other clients get `expired` for an edit that has waited out the loss. A server whose clock is slow by some seconds gives new edits that answer for as many seconds after a loss.
