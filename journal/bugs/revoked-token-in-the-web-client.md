# The TypeScript client never replaced a revoked token

## How it showed

After a revocation the board stayed `stalled`, and its edits had no outcome, although the token function had a good token.

Found by an independent test of the clients.

## Cause

Only the link translated `revoked`. The fleet, which asks for a new token, got the original answer.

## Fix

One function, `isTokenProblem`, knows both reasons.

## Test

`other-requests.test.ts`.
