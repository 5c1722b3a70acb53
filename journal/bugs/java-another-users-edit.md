# The Java client took another user's edit for its own

## How it showed

After an outage of over five minutes an edit was reported as confirmed that had never been applied. Another writer of the board had used the same `client` and
`n`.

Found by the review of `c04ea8f6`.

## Cause

The search of the history for an expired edit did not compare the subject, although a `client` is private to its subject.

## Fix

`HistorySearch` compares the subject with the one in the answer to the hello.

## Test

`EditQueueTest.anotherSubjectsEditOfTheSameNameIsNotTakenForAnExpiredEdit`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
