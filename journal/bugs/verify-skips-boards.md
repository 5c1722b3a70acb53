# `verify` through a cut-off server skipped boards

## How it showed

A board was made while the asked server was cut off. `verify` said that all replicas of all boards agree, and exited with 0.

Found by an independent test of the operator's tools.

## Cause

The list of boards came from that server's own copy of the directory.

## Fix

`verify` first sends a request that is answered only once that copy is current. If that fails, it compares what is listed, says that there may be more, and exits with 3.

## Cost

One more survey. While the directory is down, `verify` cannot exit with 0.

## Test

`FleetCommandsTest`, which runs `verify` without a majority of the directory.
