# `server remove` gave the all-clear for a server that never answered

## How it showed

Two stopped servers had the only copies of a confirmed edit, as kept copies. `server remove` said of each that it "holds no replicas, and may be stopped".

Found by an independent test of recovery.

## Cause

The command looked for the server among the silent ones. The status does not list a removed server that is on no roster, so its absence was taken for an answer.

## Fix

The status names the servers that are `cleared`, on their own fresh word, and only that gives the all-clear. Otherwise the commands say what is known, and exit with 1. The removal of a silent server exits with 0, since that is how a dead one is given up.

## Cost

A script that drains a server with kept copies, or a dead one, now sees a failure. Both commands ask a silent server eight times.

## Test

`AllClearTest.theRemovalOfADeadServerIsUnderWayUntilItsHistoryIsRebuilt`, `DepartureReportTest`, and `KeptCopyTest` for the exit code.
