# `accept-loss` and `ok-to-stop` ignored what the failure detectors knew

## How it showed

A torture run at a load of 120 on 22 cores broke CUT_OFF: a dry run of `accept-loss` offered to write off a healthy board. The one replica within reach was starved, and missed the whole survey.
The asked server's log shows that it had found that server alive two seconds before it answered.

Separately, a review found that `ok-to-stop` let a sequencer stop while its two followers could not reach each other, and let a member stop beside another whose disk was full.

## Cause

Both commands judged only by the answers to a survey. `accept-loss` stops asking a server directly once it turns to its relays. For `ok-to-stop`, a replica reported itself as working as long as it reached its sequencer.

## Fix

`accept-loss` refuses if the asked server finds a possible holder alive that has not answered. Each server's answer to a survey now names the lanes that it suspects or that have no disk space,
and `ok-to-stop` counts no member that is named by one which stays. The new cases in `QuorumLossSurveyTest` and `MaintenanceTest` failed before the fix.

A server that stays silent throughout still looks dead, which is why [servers that are declared lost must be off](../../docs/promises.md#operators).
