# After `accept-loss`, the page's history lacked the edits from before the loss

## How it showed

The panel said "No edits to show", or showed only the edits since the loss, although the servers had kept the earlier ones.

Found by a tester of the clients, by reading, and confirmed by a test.

## Cause

`useHistory` counted back from the board's `seq`, which led into the gap that the jump had left. It took the 410 there for the end of what is kept. No search can find the earlier edits, since the numbers on both sides of them may be 410.

## Fix

The message of a 410 within a gap says from which `seq` the board jumped, and the client goes on from there. If it cannot read that number, it shows what it showed before.

## Test

`react.test.tsx`. `AcceptedLossTest` pins the message.

## Cost

One more request if fewer edits are kept than were asked for.
