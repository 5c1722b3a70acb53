# Two members that differed stopped their board while the third was down

## How it showed

With one of three members down and one copy of the state wrong, both of the others refused every request until the third returned.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

A vote of one against one has no majority, and nothing else could end the doubt.

## Fix

After 30 s in doubt, each member computes its state again from its own checkpoint and log (`LocalReplay`). The checkpoints were confirmed, so the results are independent,
and the next comparison finds them equal. No quorum rule changes.

A program on the library that ignored that status went on multicasting, and its corrupt state was given messages for the whole 30 s. Delivery cannot simply stop, since the votes travel in the same order. So the first replay now comes at once if no absent member could decide the vote, as in a group of two, or if messages still arrive while that member is down. `hasRoom` is false during the doubt.

## Test

`DisputeWithoutAThirdTest`, and `GrownGroupTest` for the library. The long dispute in `OrderingTest` now needs a state that goes wrong again after each replay.

## Cost

The board is unavailable for those 30 s. Both members replay, with [the costs of that](corrupt-replica-without-a-third.md#cost).

## What is left

If the application is not deterministic, the replays may differ again, and the board waits for the third member. The wait between replays doubles.

## The attempt to break it

`ReplayOfAWatchedBoardTest` replays the directory, and a board with watchers and a move under way, and compares the account of memory afterwards. 500 random seeds ran with the waits cut to milliseconds. Nothing broke.
