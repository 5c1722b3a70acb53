# `GET /v1/placement` had no deadline

## How it showed

Thousands of such requests at once took up to 26 s to be answered, though every request is to be answered within 5 s.

Found by the review of `c04ea8f6`.

## Cause

Each slice of the list had a deadline of its own, and all requests gathered their lists at once, in memory that was not charged.

## Fix

`Listings` gathers four lists at a time on each event loop, and gives a request one deadline for its wait and all its slices. It honours `timeoutMs`. `/v1/replicas` works the same way.

## Test

`GatewayMemoryTest.fewPlacementsAreGatheredAtOnceAndEachHasOneDeadline`.

## Cost

A request that used to be answered late is now refused.
