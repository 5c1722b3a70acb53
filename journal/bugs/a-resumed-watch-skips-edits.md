# A resumed watch got a snapshot although the history had its edits

## How it showed

That happened on a replica that was still copying its history, or could not read it.

The project's documents admitted it, and a review of them listed it as a bug. An independent test then showed it on a replica with a small disk too, which had dropped edits that its peers still kept.

## Cause

A watch read only its own replica's history.

## Fix

It reads every page that it lacks from the other members (`PeerPageReader`), and gets a snapshot only if none of them gives the page.

## Cost

A lane reads one such page at a time, so many of these watches catch up slowly. A watch from before all history asks them once before it gets its snapshot.

## Test

`ResumedWatchTest.itGetsTheEditsThatOtherReplicasHave` and `itGetsTheEditsThatOnlyItsOwnReplicaHasCut`.
