# A sole survivor applied edits of any age

## How it showed

After `accept-loss` with one survivor, an edit that was first sent hours ago was applied, where the contract allows five minutes.

Found by [an independent review](../runs/independent-reviews.md#changes-to-the-protocols) of `0f7672c9`.

## Cause

An edit expires only by the clocks of at least two servers, so that one wrong clock expires nothing. With too few clocks a replica refuses an edit that is too old by its own, but a roster of one was exempt.

## Fix

`MajorityClock.cannotJudge` now holds for a sole survivor too. The refusal is not final, and the edit is judged once the roster has grown.

## Test

`SoleSurvivorTest.aSoleSurvivorDoesNotApplyAnEditFromLongAgo`. `RosterChangeTest.aSoleSurvivorsWrongClockExpiresNothing` now expects a refusal until the clock is corrected.

## Cost

A sole survivor whose clock is over five minutes fast refuses other servers' edits until it is corrected, or the roster has grown.

## The attempt to break it

The change was read, and its scenarios were run on 16 seeds. Nothing was found.
