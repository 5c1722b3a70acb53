# What the lost servers had changed since an accepted loss did not always count

## How it showed

Two servers were cut off, and declared lost by mistake. They then confirmed a label, a retention and an undeletion. After the heal the recovered side served without those. It also served without a booking, if the one server that had answered for it was down.

Found by an independent test of [the rule that no rank hides edits](../decisions/edits-on-both-sides.md).

## Cause

A lane notes the time of its latest confirmation only when it answers an edit or a vote.

## Fix

It now does so for a change of a board's labels, deletion mark or retention too.

## Test

`HealedPartitionTest.soDoesOneOfTheLostServers`.

## What is left

The other replicas still note nothing. They would have to tell a fresh entry from one that they fetch or replay, or servers that were truly lost would stop the fleet when they return. That has not been tried. `HealedPartitionTest.aLostServersEditCountsAlthoughTheOneThatAnsweredIsDown` is expected to fail.
