# An automatic purge and a given-up write left no audit record

## How it showed

A deleted board vanished at the end of its retention, and boards began new eras after `give-up-last-write`. `tessera audit` showed neither.

Found by reading the code.

## Cause

Only the gateway wrote records, and neither action passes through it.

## Fix

A lane can now record its own actions (`ActionLog`). A board expires only once that record is durable, and is otherwise tried again in the next sweep. `give-up-last-write` runs while its server is stopped, so the next start records it. That record cannot name the operator, and each start that still finds the given-up write makes another.

## Test

`UndeletionTest.aBoardExpiresOnlyOnceTheAuditLogHasARecordOfIt`, and `UnreadableLastWriteTest.theServerRecordsThatItsWriteWasGivenUp`.
