# A backup believed a server of another cluster, and saved no board

## How it showed

A drained server's machine went to a second cluster with the same secret. `backup` asked it for the list of boards, exited with 0, and replaced the last good file with an empty one.

Found by the review of `c04ea8f6`.

## Cause

Nothing in a request or an answer named the cluster. A foreign 404 would likewise have been taken for a deletion.

## Fix

`GET /v1/cluster` gives the cluster's id. Every request of a backup or a restore names it, and a server of another cluster refuses.

## Test

`BackupRoutingTest.aServerOfAnotherClusterServesNoRequest`.

## Cost

One more field in an answer, and one more visit to the protocol thread for each request of a backup.

## The attempt to break it

On real servers, the address of two boards' first replica went to a second cluster with the same secret, which answered 404 for them. The backup still held both boards.
