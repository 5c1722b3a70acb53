# `ok-to-stop` counted on a server that was stopping

## How it showed

One server of three had had its SIGTERM. `ok-to-stop` allowed a second to stop, and every board stalled.

Found by an independent test of the operator's tools.

## Cause

A survey did not say that a server was stopping.

## Fix

A stopping server lists itself among the lanes that are of no use.

## Cost

None. An answer still reserves nothing, so two callers that ask before either stops a server are both told yes.

## Test

`AllClearTest.aServerMayNotStopWhileItsPeerIsStopping`. `MaintenanceTest.twoCallersAreNotBothAllowedToStopAMajority` shows what is left, and is expected to fail.
