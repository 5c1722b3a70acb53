# `verify` and `audit` believed a server of another cluster

## How it showed

If a listed address had gone to a server of another cluster with the same secret, `verify` compared that server's boards with this cluster's, and `audit` listed its actions.

Found by a tester of the operator's tools, by reading the code.

## Cause

Only the requests of a backup and a restore named their cluster.

## Fix

`/v1/replicas` and `/v1/audit` take the same parameter, and both commands send it. A stranger counts as a server that did not answer.

## Test

`BackupRoutingTest.aServerOfAnotherClusterShowsNeitherItsReplicasNorItsAuditLog`.

## Cost

Each such request takes one more call to the protocol thread.

## The attempt to break it

On real servers, both commands treated a stranger as silent, and 800 requests that named a cluster leaked nothing.
