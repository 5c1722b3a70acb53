# A watch stayed live and frozen for ever

## How it showed

The simulator found it, in seed 1000018 of `FeedSwarmTest.theyDoSoWhileBoardsTakeStandIns`. Five watches were told `live`, and got nothing more.

## Cause

A subscription that looked for a new feed tried the local replica, which took the board for deleted. Its stand-in feed closed once the deletion could not be confirmed. The subscription then went on with its pass over the other members, but had not begun one, and so did nothing.

## Fix

A feed that closes before it has opened begins a pass if there is none. Each search forgets the pass before it. A review had found a like gap by reading: a replica whose barrier failed did not try again to end a deleted board's watches. It now does.

## Test

`UndeletionTest.aWatchBeginsOnAReplicaThatHasYetToHearOfTheUndeletion`.
