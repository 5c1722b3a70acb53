# A sequencer passed its token to a member that had yet to catch up

## How it showed

Found by reading the code, in a search for the waits at a zone's return. A scenario then showed it: a follower returned from a partition in which it had missed 800 edits, and got the token while it had none of them.
The board takes no edit until that member has fetched everything. Whether this explains the 8 s [among 800 servers](../runs/eight-hundred-servers-under-faults.md#the-second-run) is not known.

## Cause

A slow server gets acknowledgements late, so no member ever looks level with its log. A sequencer that sheds its work, or is stopping, therefore asked only that the taker had logged the start of the token's term.
A follower that was cut off or paused stays in the view, and passes that test however much it has missed.

## Fix

The taker must be within 256 entries of the position that the sequencer knows to be safe. That position comes from the same late acknowledgements, so the follower that completes the majority always passes.

**Cost:** if the only acceptable taker is far behind, the token stays on the slow server until it has caught up.

## Test

`ReturningMemberTest`.
