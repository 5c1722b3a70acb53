# Both clients stayed stalled on a board that was in doubt

## How it showed

After four seconds without a network the TypeScript client stayed read-only, although the board had its majority and took edits. The Java client's watch had the
same flaw.

Found by the review of `c04ea8f6`.

## Cause

A stalled watch looks for the majority with a default read, which a board in doubt refuses until its other board is back.

## Fix

Only a replica with a majority refuses as `in_doubt`, so that refusal ends the search too.

## Test

`web/client/test/outages.test.ts`, "a board that is in doubt is live again after an outage", and
`FindingTheMajorityTest.aStalledWatchIsLiveAgainOnABoardThatIsInDoubt`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.
