What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# Two `accept-loss` commands that overlapped made two sides on a whole network

## How it showed

The same command was given through two servers at about the same time, as by two operators or behind a load balancer. The named servers were really gone, and nothing was cut off.

- If the directory had no replica left, both servers rebuilt it. The two directories gave out the same group numbers, boards with confirmed edits became 404, and some servers crashed at every start.
- If a board had two survivors at the same `seq`, it refused requests for good. The only way out set an intact survivor aside.

Found by a tester of the operator's tools, on real servers.

A first fix made the first server by name the judge. A tester who tried to break it still got two directories, when the asked servers listed different first servers. In one run a server crashed with "a view is a majority that includes its members". A restart of the judge also defeated that fix.

## Cause

The server that took the command made itself the directory's sole survivor, up to seconds after its survey, and asked nobody.

For a board, each command chose the furthest copy, and broke ties by the order of the answers. Two survivors were so forced to the same epoch at different times, which made two chains. Each needed the other's server for its first view, and a replica adopted no roster of its own epoch.

The crash at every start was a founding that a server still followed after its mirror had gone over to the other directory. The broken invariant arises when a server founds a group under a number for which it has already opened a replica of the other directory's board: the first view joined the founders of one board to the roster of the other. A test gives that message in this way; the stack of the real crash was not kept.

## Fix

There is no judge (`RebuildClaims`). A server that wants to rebuild sends `ClaimRebuild` in two rounds:

1. It asks every server that answered its survey, and all must answer again. Each names the servers in its mirror, and those are tried too, for up to half of the remaining time, because an excerpt lists only a part of the fleet. Each also remembers the claim, and names all claimants that it has heard in this era.
2. It asks those claimants. All must answer, unless they are named as lost and did not answer the survey.

A server objects if it has a copy of the directory, or knows a later roster than the survey found. If it is itself claiming, the first by name goes on: it objects, or it gives up its own claim. A claim can be given up until the turn in which it rebuilds.

This is safe if two claimants ask any one server in common that does not restart between them, and each claimant asks itself too. The later one there learns of the other, and asks it after it has begun. The other has then rebuilt, which its disk remembers, or has given up, or is still claiming, and one of the two stops.
A claimant that the other knows anyway is reached in the first round, so that even a restart of all other servers does no harm.

No third server grants anything, so a claim that has failed blocks nobody. Grants from every server, which we considered, could leave each of two commands with a part of them, and both refused for good.

Ties between copies go by name, so two commands normally force the same replica, which takes only the first order. If two survivors are forced all the same, the earlier adopts the later roster (`Roster.repeats`).
That is safe because a forced roster needs a report from each of its servers, and neither of the two has reported under the other's. So neither roster has had a view.

A server drops a founding that its mirror no longer lists (`BoardBootstrap`). It does not found a group whose replica has other servers (`ReplicaManager.found`).

## Test

`OverlappingLossesTest`, `OverlappingRebuildsTest` and `AbandonedFoundingTest`.

## Cost

A rebuild contacts every server once. It is refused if the asked server cannot reach one directly that answered its survey through a relay, or cannot reach an earlier claimant that is not named as lost. Another server can then be asked. There is a new command between servers, with a new answer (wire 7).

## What is left

Two servers both rebuild if neither can learn of the other. That happens if all keepers are lost, and with them every server whose excerpt links two parts of the fleet. No rule can prevent it: each part sees exactly what it would see if it were all that is left, and must then be allowed to rebuild. `OverlappingRebuildsTest` shows it, as an expected failure.

By the argument above, the same holds if the links between the parts are too slow for the first round, or if one claimant is unknown to the other and every server that both ask restarts between the two claims. Neither has a test.
