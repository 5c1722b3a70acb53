# The TypeScript copy and the server named different cranes

## How it showed

`servers.test.ts` failed on about 1% of its seeds. For an edit that removes two berths or cranes that are in use, `board.check` named one of them and the server
the other.

Found by the review of `c04ea8f6`.

## Cause

The server checks the removals in the order of the edit, and the TypeScript model checked the calls in the order of their starts.

## Fix

The model records the removed names in order, and reports the earliest call that needs the first of them.

## Test

`models.test.ts`, "a berth plan names the first crane that an edit removes from under a call".

## Cost

None.

## The attempt to break it

`servers.test.ts` passed eight runs on fresh seeds.
