# A path that dropped only large datagrams hung a healthy member's edits

## How it showed

The path to a sequencer silently dropped packets of over 1,280 bytes, as a tunnel can. After one edit of 2 KB, every edit through another member timed out, while `status` showed all servers up (P9, P52).

Found by a tester of the core, on real servers.

## Cause

The lost frames were resent in full datagrams for ever, and blocked their streams. Heartbeats and acks are small, so nobody was suspected.

## Fix

Once large datagrams have been lost round after round, although later ones arrived and no large one did (`PathWidth`), the session keeps to datagrams of 1,232 bytes, which every IPv6 path must carry. Any single frame already fits one.

## Test

`FailureDetectorTest.aLinkThatLooksAliveButDropsLargeDatagramsCarriesMessagesInSmallerOnes`.

## Cost

A link with very heavy loss can be taken for such a path, and then needs a fifth more datagrams for bulk data. It keeps that size until one of its servers restarts. A path with an MTU below 1,280 bytes is still not supported.

## The attempt to break it

The first version waited for one frame to be lost eight times, and forgot the result when the link became dormant. A tester showed on real servers that an edit of 200 KB then still timed out on each idle link. Both are changed.
