# Two `accept-loss` commands that overlapped made two sides on a whole network

## How it showed

The same command was given through two servers at about the same time, as by two operators or behind a load balancer. The named servers were really gone, and nothing was cut off.

- If the directory had no replica left, both servers rebuilt it. The two directories gave out the same group numbers, boards with confirmed edits became 404, and some servers crashed at every start.
- If a board had two survivors at the same `seq`, it refused requests for good. The only way out set an intact survivor aside.

Found by a tester of the operator's tools, on real servers.

## Cause

The server that took the command made itself the directory's sole survivor, up to seconds after its survey, and asked nobody.

For a board, each command chose the furthest copy, and broke ties by the order of the answers. Two survivors were so forced to the same epoch at different times, which made two chains. Each needed the other's server for its first view, and a replica adopted no roster of its own epoch.

The crash was a founding that a server still followed after its mirror had gone over to the other directory.

## Fix

A server rebuilds the directory only with the leave of the first server by name that has answered, and of the first that is not lost (`ClaimRebuild`). These are normally the same. Each grants one server for each lost roster, and another only if the operator names the first as lost.

Ties between copies go by name, so two commands normally force the same replica, which takes only the first order. If two survivors are forced all the same, the earlier adopts the later roster (`Roster.repeats`).
That is safe because a forced roster needs a report from each of its servers, and neither of the two has reported under the other's. So neither roster has had a view.

A server drops a founding that its mirror no longer lists (`BoardBootstrap`). That has no test of its own.

## Test

`OverlappingLossesTest`.

## Cost

A rebuild takes one or two more round trips, and is refused if the asked server cannot reach those servers directly. There is a new command between servers (wire 7).

## What is left

The leave is not logged. Two rebuilds can still overlap if the first server restarts in the second or two between the commands, or if the two asked servers do not list the same first server. A scenario that restarted the server within milliseconds showed the first on 5 of 16 seeds. It was not kept, since a test that is expected to fail must do so every time.
