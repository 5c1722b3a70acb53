# A wrong state was not compared while edits kept coming

## How it showed

With members 10 to 30 ms apart and 400 edits a second through the far follower, that follower's corrupt state answered 8,480 edits over 21 s.

Found by the review of `c04ea8f6`, although a shorter delay of the comparison was already a known limit.

## Cause

Hashes are compared only at equal positions. A follower that sends the edits delivers them before the sequencer's hash arrives, and its own hash is outdated on arrival too.

## Fix

A follower that has been sent an outdated hash, and has compared none 500 ms later, asks for a comparison in the group's order. That works at any rate of edits, which a
list of recent hashes would not. Each request ends the comparison before it, so a member's requests now come at doubling intervals until one finds a majority.

## Test

`HashComparisonUnderLoadTest`. `DistantMembersTest` checks that the comparisons also end at a round trip of 700 ms, and `DisputeWithoutAThirdTest` that the intervals double.

## Cost

Such a follower adds one request a second to its group's order, and each member one vote.

## What is left

A state that an application's bug makes wrong within an edit is still shown until the comparison ends, which takes about a second and two round trips.
A state that goes wrong between edits, and an idle board, [are now checked](corruption-that-is-not-compared.md).
