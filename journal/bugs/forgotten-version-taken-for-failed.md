# The client said that a confirmed edit was not applied

## How it showed

A program booked 1,500 calls, and amended each with the version that it had seen while the booking was pending. The client rejected 500 amendments, since they built "on an earlier edit that was not applied".

Found by an independent test of the clients, on real servers.

## Cause

It kept the `seq`s of 1,000 edits, and took every version that it could not resolve for that of a failed edit.

## Fix

`Versions` records for at least 100,000 edits whether each has a `seq`, was not applied or is unknown, and knows which ids it has forgotten. Only an edit that builds on one that was not applied is `rejected`. The others end `failed`, and say why.

Keeping every `seq` was rejected: runs of ids and `seq`s do not compress when others edit the board too, so a feed would grow without bound.

## Cost

Up to 200,000 map entries in a long-running client.

## Test

`long-runs.test.ts`.
