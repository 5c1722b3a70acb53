# Two sides of a library group shared an era

## How it showed

It was a known issue. Two survivors that were cut off from each other both followed the library's recipe, and so got the same era. They ignored each other when they met, and both delivered messages for good.
A later era that named both mixed their logs.

## Cause

Only an era's number ranked two chains of rosters, and only a number said which logs an era goes on from.
Reading showed a third case. The survivors' names stood for the issuer, so a sole survivor that was given the order again on an old disk began the very same chain twice.

## Fix

Two issues of one era are ranked by their decrees (`Decree.outranks`). The lower freezes and is later set aside, like an earlier era. It never enters the other directly, because a view change tells rosters apart by their epochs, which are equal here.
A sole survivor's incarnation is now the issuer. Several survivors' issuer also names the side that they go on from (`ProgramIssuer`). An issuer was always an opaque number, so no format changes.

## Test

`EraStartTest`: `oneOfTwoSidesThatAProgramGivesOneEraStopsOnceTheyMeet`, `anEraThatNamesSurvivorsOfTwoSidesOfOneEraDoesNotMixTheirLogs` and `aSoleSurvivorThatIsOrderedAgainOnAnOldDiskBeginsAnotherSide`.

## Cost

The choice between the two sides is arbitrary. A server that both sides name as a survivor keeps the era from beginning until the order is repeated. A side that runs `4ee577bd` does not give way.
