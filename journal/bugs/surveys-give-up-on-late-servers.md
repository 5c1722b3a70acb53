# `status` called live servers silent, and `accept-loss` believed it

## How it showed

With the other servers paused for 0.8 s, `status` listed all of them as silent, and their boards as `no_majority`. On a starved core the same made `AcceptLossTest` fail now and then.
An `accept-loss` that was sent just after a partition had healed was accepted for a working board, and 5 of its 6 confirmed edits were gone.

Found by `AcceptLossTest`, which failed now and then, and traced to its cause by the review of `c04ea8f6`.

## Cause

A survey asked each server once, and the router gives up at once on a server that it suspects. A server is also suspected while it is only late,
and after a heal until the next handshake, which can be 2 s away. So all three surveys of a command could end within milliseconds.

## Fix

`FleetSurvey.gatherPatiently` asks the silent servers again every 100 ms until its time is up, and ends the pause between handshakes with them.
`status`, `board show` and `vouch` wait so for every server that the directory has not marked as down. `accept-loss` waits for all servers, in the survey on which it decides.
It then relays through up to 64 of the servers that answered instead of three, and it refuses a timeout of less than a second.

## Test

`QuorumLossSurveyTest`: `serversThatAreLateAreNotSilent`, `aWorkingBoardIsNotGivenUpJustAfterAPartitionHasHealed` and `aLossIsNotAcceptedInTooShortATimeToHearAnyone`.

## Cost

With a dead server, these commands take half of their timeout (2.4 s by default) until it is marked as down, and `accept-loss` always does.
A server that is late for all of that time still looks silent.

## The attempt to break it

The change was read, and its scenarios were run on 16 seeds. Nothing was found.
