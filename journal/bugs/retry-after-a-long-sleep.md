# A held edit was applied twice if its client slept through a loss

## How it showed

It was a known limit of [named retries](../decisions/outcomes-that-a-loss-takes.md). A survivor applied an edit that the lost majority had called `held`. Its client woke over ten minutes later, and its retry was applied too.

## Cause

The retry named its earlier try, but the board had forgotten that outcome, and took it for a rejection.

## Fix

Only an edit that a survivor had not delivered can be both rejected and applied. From format 12 on, a board keeps the outcomes of those few edits for good (`RenumberedEdits`), and a retry gets its earlier try's.
Calling every late retry `expired` would have needed no state, but would have failed the ordinary ones on any board that ever had a loss.

## Test

`LostOutcomesTest.aRetryAfterALongSleepIsNotAppliedBesideTheTryThatASurvivorApplied`.

## Cost

Each such edit takes about 25 bytes in a snapshot, and a board keeps the last 16,384. A backup does not hold them.
