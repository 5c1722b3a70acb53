# A new server that listed its seeds by host names could not join

## How it showed

The cluster knew its seeds by their numeric addresses, and a new server listed them by name. With half of them down or retired, the one that answered refused it for good.

Found by a reviewer who tried to break [an earlier fix](wrong-cluster-joined.md#the-attempt-to-break-it).

## Cause

A seed [must know most of the newcomer's seeds](wrong-cluster-joined.md), and compared the addresses as text.

## Fix

It also compares what the names stand for (`Network.resolved`, `JoinAdmission`).

## Test

`WhichClusterTest.oneSeedOfTwoIsEnoughThoughTheListHasHostNames`, and `OutdatedSeedsTest.aServerThatJoinedWithAnOutdatedListGoesOn`, which has its first setup back.

## Cost

The lookup does not block, so the first request is refused and the server joins about a second later. A name that no longer resolves is still unknown.
