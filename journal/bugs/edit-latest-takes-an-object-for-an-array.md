# `editLatest` took an object for an array

## How it showed

A feed kept the positions of 20 ships in an open `json` board, under their IMO numbers. No edit was replaced, and after 10,000 the newest failed as `backlog`.

Found by an independent test of the clients' fixes, on real servers.

## Cause

The check [whether a later edit builds on another](edit-latest-drops-a-needed-edit.md) saw only the paths. It took every number for an index, and so every ship's edit for one that shifts the others.

## Fix

`relianceOf` may ask for the state that is shown, and the `json` model looks there whether the number is in an array. If it cannot tell, it assumes so.

## Cost

With such paths, each `editLatest` rebases the pending edits.

## Test

`edit-latest.test.ts`: "members of an object are independent, though their names are numbers".
