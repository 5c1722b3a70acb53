# The page dropped pending edits that it said it kept

## How it showed

In an outage of 45 s the banner said that one pending edit was kept. The edit failed after 30 s, its notice vanished 9 s later, and it was never applied. An
edit that may have been sent was dropped if the outage lasted over five minutes.

Found by the review of `c04ea8f6`.

## Cause

The client's patience ran during an outage too. An expired edit that the history lacked was sent under a new name only if an earlier page had named it.

## Fix

For an edit of an open board, and for one from the store, the patience starts again while the board is stalled or no majority is within reach. Such an edit is
sent under a new name if it expired and the history lacks it. The page shows a failure until it is dismissed.

## Test

`web/client/test/outages.test.ts`, "a pending edit of an open board".

## Cost

The outcome of such an edit is pending for as long as the outage lasts. An edit of a board that is not open still fails after `patienceMs`.

## The attempt to break it

Two routes remained, and both are closed. An edit that was under way when the outage began did not have its patience renewed, so after 30 s of outage one
`held` or `aborted` made it fail (`outages.test.ts`, "is tried again if it was under way"). And the new name could
[apply a multi-board edit twice](expired-edit-on-some-boards.md) after an accepted loss.
