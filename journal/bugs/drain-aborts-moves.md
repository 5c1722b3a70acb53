# A drain aborted the moves that were under way

## How it showed

A torture on a starved machine broke CALM_DRAIN (P102). The moves that we looked at were `aborted` after 0.4 to 0.7 s, although no server had failed.

Found by a run of the torture.

## Cause

A decider that was reminded of an undecided edit aborted it if its view had changed since it asked, on the guess that the coordinator had failed. A drain changes the view of every board that it moves.

## Fix

Only a view that lacks a member which is still on the roster counts as a failure (`CommitParticipant.onView`). Otherwise the voter waits, as it does in an unchanged view.

## Test

`MoveTest.aDrainOfItsDecidersServerAbortsNoMove`.

## Cost

If a coordinator fails just as it leaves the roster, and nobody resends its edit, the holds last 1.2 s, as they do when a follower fails.

## The attempt to break it

Four servers were drained or stopped in turn in the simulator: the decider's sequencer, its follower, and a member of each voter. Moves of three boards came through all nine servers, with one vote delayed by 0, 40 or 300 ms.
None was aborted in 72 runs. With 300 ms, servers found themselves far behind and [sent some clients elsewhere](slow-server-refuses.md).
