# A swap put two lanes of one host in a view

## How it showed

Seeds 2234, 2235 and 2311 of `SwarmTest` failed, because a view had two lanes of one host as members.

Found by the simulator's random faults, after swaps had been added.

## Cause

The directory replaces a lane that its host no longer has by another lane of that host. In seed 2234 the host was then wiped again, and started with more lanes. So the leaver existed once more, and joined the view beside the newcomer. No majority counted both, since each roster has only one of them, and the model holds in that case.

## Fix

A newcomer is never a guest beside a lane of its own host, and a coordinator builds no view with two lanes of one host. The directory no longer asks for that step once it hears that the lane is back.

## Test

The three seeds of `SwarmTest`.

## Cost

If such a swap is unfinished when the lane comes back, the board can be left without a view. By a review's reading, that happens while a third member is down, slow or without room, or if the returned lane coordinates. The coordinator should leave one of the two lanes out, and check both majorities again.
