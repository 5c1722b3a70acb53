# A resize kept a dead replica, and erased live ones

## How it showed

An independent test of the operator's tools found it. Boards of five were resized to three just after a server had died, and six of ten ended with that server on their roster.

## Cause

The planner knows only of servers that the directory lists as down, which takes 15 s. The removals were over by then.

## Fix

A group takes no step that drops a sound member which could stay, while it keeps one that has failed (`RosterReconciler`). The directory then plans again once it knows.

## Test

`ShrinkBesideFailureTest`.

## Cost

Such a step waits until the member is back, or is listed as down.
