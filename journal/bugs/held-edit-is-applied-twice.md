# After a loss, both clients applied a held edit twice

## How it showed

An independent test of accepted losses found one call of `edit` twice on its board, in 2 of 39 losses under load. The call ended as confirmed.

## Cause

A sequencer logged the edit just after it was cut off. The majority called the resend `held`, so the client went on under a new `n`. That majority was then lost, and the survivor applied both its own entry and the retry.

## Fix

A retry lists in `retries` the earlier names that had an unanswered attempt, and the client does not settle those until the edit has ended. A board that has applied one of them confirms the retry with that `seq`. It records the others as held, so that no late copy is applied (`EarlierTries`).
The TypeScript client stores these names, and both clients look for all of them in the history. [The design](../decisions/outcomes-that-a-loss-takes.md) has the other options.

## Test

`LostOutcomesTest.theRetryOfAHeldEditThatASurvivorHasAppliedGetsThatOutcome`, `EditQueueTest.aRetryNamesTheHeldNumberThatASurvivorMayHaveAndDoesNotSettleIt` and `losses.test.ts`.

## Cost

It needs format 12 and these clients. Such a retry waits out an outage, like an edit in doubt. An edit fails once 17 of its tries have each gone unanswered and then been held.
