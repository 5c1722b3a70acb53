# The page erased a colleague's fields

## How it showed

Ada typed in one field of a call while Ben changed two others. Her Save was rejected, the form still showed the old values, and her second Save overwrote Ben's.

Found by the review of `c04ea8f6`.

## Cause

After any outcome but a confirmation the form moved on to the call's new version, but kept the whole map of fields, and the whole list of cranes, from the old
one.

## Fix

The typing is carried over field by field and crane by crane (`rebased` in `moves.ts`), and only after a rejection as `changed`, which is when the planner is
told to have a look.

## Test

`web/board/e2e/colleagues-fields.spec.ts`, and the last test of `web/board/src/plan/moves.test.ts`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
