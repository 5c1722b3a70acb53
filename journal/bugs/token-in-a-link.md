# A link with a token replaced the signed-in planner

## How it showed

A planner who was signed in at the identity provider opened a link with someone else's token in it. All her later tabs edited under that name, and "Sign out"
did not end her own sign-in.

Found by the review of `c04ea8f6`.

## Cause

A link's token was stored for the whole browser, and was preferred to the provider's. Signing out forgot only the kind of token that was in use.

## Fix

A link's token is ignored while the browser is signed in at the provider. If another user's valid token is stored, it is kept to its own tab. Signing out ends
both kinds.

## Test

`web/board/e2e/token-in-a-link.spec.ts`.

## Cost

To use a link's token, a planner signs out first.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
