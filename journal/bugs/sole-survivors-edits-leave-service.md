# A healed partition took a sole survivor's edits out of service

## How it showed

An independent test of suspected losses accepted the loss of two servers that were only cut off, and booked a ship on the third. After the heal the survivor was fenced, default reads lacked its booking, and a second ship was confirmed in the same berth.

## Cause

`Verdict` ranked a directory that works above a directory of one, and never asked who had confirmed edits. The reverse held too: a recovered directory that had grown served without what the lost servers had confirmed since.

## Fix

A side that has edits of its own fences the other, whatever their ranks. See [the design](../decisions/edits-on-both-sides.md), which has the cost.

## Test

`HealedPartitionTest`, and `RivalEdits.requireThatNoRankHidesEdits` in the random runs with rival sides. The scenarios that expected one side to serve beside the other's edits now expect both to be fenced, or use a stray without edits.
