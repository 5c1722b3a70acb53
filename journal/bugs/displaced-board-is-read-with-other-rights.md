# A board that had lost its name was read with other rights

## How it showed

It was a known issue, which an independent test reproduced. A token for `r*` read the board north as `recovered-1.north`.

## Cause

Only the names of kept copies were translated before they were matched with a token's globs.

## Fix

Every name of the form `recovered-N.NAME` takes its rights from `NAME`, the right to make it included (`RecoveredName`). Reserving the form instead would have left no name for a restored kept copy.

## Test

`TokensTest.aBoardThatHasLostItsNameKeepsTheRightsOfThatName`.

## Cost

The users of an ordinary board with such a name need tokens for `NAME`.
