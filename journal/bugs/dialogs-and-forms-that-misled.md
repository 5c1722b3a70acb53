# The page did something else than it said

## How it showed

"Keep the board" did not stop a deletion that waited for the network. A second Enter during a save was dropped. New board opened an existing board. A ship could be moved from a what-if copy to a real board, and was then on two. A preview's rejected edit was reported as one of a closed tab. The present minute's past plan lacked that minute's edits.

Found by an independent test of the page, in Chromium.

## Cause

Each was a state that its form did not know of: a request under way, a disabled default button, the `created` of an answer, the label `copiedFrom`, and an edit that the editor had not sent.

## Fix

A dialog says when its request can no longer be called off, and a preview's failure is reported even after it is closed. Enter saves again once the pending save is confirmed. New board refuses a name in use. A copy has a mark, and exchanges no ship with a real board.

## Test

`catalog.spec.ts` and `typing-while-saving.spec.ts`. The preview's reports and the present minute have no test of their own.

## Cost

The page reads each open board once more, for its labels.

## What is left

Until those labels have arrived, a copy counts as a real board. The search lists a copy's ships like real ones.
