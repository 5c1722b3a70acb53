# After `editLatest`, two edits led one pipeline

## How it showed

A client set a note to "first" and then to "second", between two steps of a drag whose first step was rejected. In about a sixth of 400 rounds they were applied the other way round.

Found by an independent test of the clients, on real servers.

## Cause

A rejection takes back the names of the edits that build on it, and `editLatest` read "has no name" as "was never sent". `Pipeline.remove` took any edit that was not waiting for the first one, and so gave the next its turn too early.

## Fix

An edit has [one stage](../experiments/stages-of-an-edit.md), and only a `queued` one can be replaced. The pipeline advances only when its first edit ends.

## Cost

None.

## Test

`edit-latest.test.ts`: "a step that was sent behind a rejected one is not replaced, and no edit overtakes".
