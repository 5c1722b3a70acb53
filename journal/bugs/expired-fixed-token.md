# The TypeScript client's promises hung once a fixed token had expired

## How it showed

With a string as its token, neither an unanswered edit's outcome nor `ready()` settled after the token had expired.

Found by the review of `c04ea8f6`.

## Cause

A hello that was turned down became a refusal, which is retried in the hope of a new token, also where none can come.

## Fix

Once a token that cannot be renewed has been turned down for 5 s, and no server is connected, the answer is `invalid`. Boards then fail, and edits end as
`failed` or `unknown`. The 5 s let another server overrule one whose clock is wrong.

## Test

`web/client/test/outages.test.ts`, "promises settle once a token that cannot be renewed has expired".

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
