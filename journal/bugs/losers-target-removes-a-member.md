# A move that was planned for the losing side took a member off the winner

## How it showed

Two of a board's five servers were cut off, and each was forced to go on alone, by mistake. The first was never edited, and rightly gave way when it returned. Within 10 s the winner's roster had lost the second, long before `--replace-after`.
That server had been chosen last, and had confirmed an edit. On its return it counted as replaced, and its copy was set aside (P2).

Found by a tester who attacked other fixes, on real servers.

## Cause

The directory heard of the first survivor's roster before the contest had ended, and planned its regrowth, without the server that was down. When the winner's roster was reported, the board kept that target, and the missing server became a leaver.

## Fix

A report of a roster from another chain cancels the board's target. The planner then judges the winner's own roster.

## Test

`TargetOfAnotherChainTest`.

## Cost

A field in the directory's `Report`, as part of disk format 10, so that older logs replay as before.

## The attempt to break it

A tester ran accepted losses, regrowth, a removal and a drain on 30 boards, also across an upgrade from disk format 9, and found nothing.
