# Over TLS on a slow link, a Java watch never got its snapshot

## How it showed

An independent test of the clients watched a board of 97 KB at 128 kbit/s. The client downloaded it about 18 times in 45 s, and never finished.

## Cause

The handler that notices arriving bytes stood behind TLS, which passes on only whole records. Each took a second, so the server seemed silent. Unlike a read, a watch got no more time at its next attempt.

## Fix

That handler comes first. After three lost snapshots, a watch begins with a read.

## Test

`SocketConnectionTest.partOfATlsRecordShowsThatTheServerIsAlive` and `WatchesTest.aSnapshotThatKeepsGettingLostIsRead`.
