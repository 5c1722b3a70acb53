# Some corruption of a replica's memory is never noticed (open)

## How it showed

A replica whose state is corrupted in memory shows that state to readers until the board is next edited. Corrupt holds or remembered outcomes are not noticed at
all. It needs a flipped bit, or a bug in an application.

## Cause

Hashes travel with acknowledgements, so an idle board compares none. The hash covers a board's state and `seq`, and nothing else
([details](witnesses.md#what-is-left)).

## Fix

None yet, and none was tried. The rounds of a default read could carry the hash, and the table of outcomes could keep a running hash of its own.

## Test

`HashComparisonUnderLoadTest.aWrongStateIsFoundOnABoardThatIsOnlyRead` and `ForgettingTest.replicasThatRememberDifferentOutcomesHaveDifferentHashes` are
expected to fail.

## Cost

None.
