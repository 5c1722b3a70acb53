# `ok-to-stop` did not claim a process that had just started

## How it showed

A tester suspected it from the code, and the simulator confirmed it. Right after a restart of one of a board's three servers, that one and a second were both allowed to stop.

## Cause

The claim named the process that the directory had on record, which was the former one.

## Fix

It also names the process that has answered the survey. That costs nothing.

## Test

`MaintenanceTest.aClaimCoversAProcessThatHasNotRegisteredYet`.
