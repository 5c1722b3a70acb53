# A network at its limit choked one server after another

## How it showed

Nine servers carried the peak through tunnels that were at their limit. With no fault, five of them said that their link was too narrow, four within 23 s. That cost over 50,000 views, and [waits of up to 32 s](../runs/nine-separate-servers.md#after-the-work-on-speed).

Found by the run on separate machines that followed the [fix for narrow links](../decisions/a-narrow-link.md), which caused it.

## Cause

The rule blames a server that has twice as many jams as its witnesses. That rules out a network which is bad everywhere at once, but not one that jams now here and now there. We infer that each server which shed its work then filled the next one's link. No loss of packets was measured.

## Fix

No server becomes choked for a minute after a neighbour was. By the times in that run's logs, this would have left two of its seven false findings. The run was not repeated.

The first form also counted the server's own other lanes, and a neighbour that had died while it was choked. A review found both, and neither has a test.

## Test

`SlowServerTest.jamsThatGoFromServerToServerChokeOnlyOneInAMinute`.

## Cost

A second link that really narrows within that minute holds up its boards as it did before the rule.

## What is left

One false finding a minute remains, and cost about 12,000 views and 4 s. The rule cannot tell a link that is slightly too narrow for a moment from one that has lost nine tenths. It should ask how far the delivered bytes have fallen. No scene of the simulator has such a network.
