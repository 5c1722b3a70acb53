# A board's ninth era broke the comparisons of eras

## How it showed

An independent review of the design read it in the code. Unit tests then showed both effects.

## Cause

An era's id names the last eight eras, and the ninth dropped the oldest. The board then took that era's numbers for its first era's, so a client of the first era could match another edit's version. Both libraries compared ids by their beginnings, and so took a lagging server's eighth era for a later one than the ninth.

## Fix

From format 14 on, the two oldest eras become one with an id that no client has seen. The libraries look for an id's last era in the other id.

Treating every full id as one that shares nothing would have needed no format. But a feed could then not read the early history of a board with eight eras.

## Test

`EraIdTest.anEraThatIsNoLongerNamedSharesNoNumberThatALaterOneMayHaveUsedAgain`, `SeenEraTest`, and `seen.test.ts`.

## Cost

A client that was last seen over seven eras ago gets a snapshot or `changed` for any number after the board's first era. An id that has dropped eras under an earlier format stays as it is.
