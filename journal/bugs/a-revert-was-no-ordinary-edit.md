# A revert lacked the guards of an edit

## How it showed

Both libraries reported an applied revert as failed when the next token could only read. The TypeScript copy lacked a confirmed revert, and reverts and edits overtook each other. The resend of a confirmed revert was 410 once the history had lost its states, and a revert from before a restore erased later edits.

Found by independent tests of the clients and of the connectors.

## Cause

Each library sent reverts by a small retry loop of its own, beside the path of edits. The server knew a revert only by its operations, so it had to work those out again before it could find the outcome.

## Fix

In both libraries a revert is now an edit whose attempts go by HTTP, and the separate loops are gone. The server knows it by `toSeq` and `ifSeq`, and asks the board for its outcome before it gives any error. An empty revert is ordered and remembered too. One that has no time left to look for moves is refused; a record of clients under faults had caught it as `not_possible`.

## Test

`OtherRequestsTest`, `other-requests.test.ts`, `HttpApiTest.aRevertThatRunsOutOfTimeIsRefusedAndNotInvalid`, and `PastAndDiffsTest.aResendOfARevertGetsItsOutcomeWithoutItsStates`.
