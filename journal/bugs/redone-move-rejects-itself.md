# A redone move rejected itself, and the later edits stayed lost

## How it showed

A tester of [the redoing](unedited-survivor-drops-confirmed-edits.md) had real servers redo 249 edits and moves on each of five groups of boards. Without any fault, four groups stopped for good.
A resend of the next move, which had been confirmed, was rejected as `held`. No release had this.

## Cause

Each copy's server asks for the move, and each attempt took its own `at`. So one attempt was held by another, and the decider recorded that as the move's outcome. A vote that came too late did the same with `aborted`.

## Fix

The decider's state has the `at` that all of these attempts use (`RedoneMove`), so they share their holds. It is renewed after a minute.
A failed attempt cannot simply go unrecorded, because it releases votes that another attempt may carry. So the decider adds one to that `at`, and refuses every attempt with an earlier one. A client's attempt with a later `at` gets an outcome as usual.

## Test

`RedoneEditsTest.aMoveIsRedoneThoughAnAttemptIsAborted`. The collision itself showed only on real servers. There, three runs with the fix redid every edit, two of them amid kills and pauses.

## Cost

A board's snapshot has another field in format 12. A client's resend with an earlier `at` is `unknown` while the board waits for that move, at worst until it expires.
