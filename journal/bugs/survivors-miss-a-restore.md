# Survivors missed a restore although the network was whole

## How it showed

The directory had left the seeds. The seeds and the directory's servers were lost, and three other servers survived. Servers with new names were started at the seeds' addresses, and a backup was restored there some seconds later.
After 70 s the survivors were still ready, and both clusters confirmed a booking of one berth (P2, P3).

Found by a tester of the operator's tools, on real servers.

## Cause

A survivor [stops once it sees that its seeds are in a restored cluster](survivors-after-a-restore.md), and it sees a seed's cluster only in a hello. It had greeted the new seeds while they were empty, and had a session with each, so it greeted them no more.
At the founding those sessions merely fell silent.

## Fix

A server that has a cluster goes on greeting a seed until that seed answers with the same cluster. It also greets a seed again when another server turns up at that seed's address, which covers lists of host names.

## Test

`WhichClusterTest.survivorsThatMetTheNewSeedsBeforeTheRestoreStopForGood`.

## Cost

An empty seed gets a hello from each server every few seconds, until it has joined.

## The attempt to break it

A tester repeated the case with the old names, and with seeds that were listed by host name, and the survivors stopped. Empty seeds got as many datagrams from six servers as before. A large fleet was not tried.
