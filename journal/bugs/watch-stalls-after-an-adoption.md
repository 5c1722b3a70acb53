# A watch stayed stalled for ever after an adoption

## How it showed

It was a known issue. A client had followed an era that `server adopt` then set aside. The board went on far below the `seq` that the client had seen, and a watch's `seq` never goes back.

## Cause

An era's range of numbers tells which directory has issued it. The adopting directory therefore cannot issue an era above the other side's, and a new era would also put a working board at risk.

## A fix that was removed

In format 12, a replica that found a watcher a whole range ahead multicast an entry that made `seq` jump past it. But a board cannot check what a watcher claims, so any reader could make `seq` jump, up to 64 times. Only the replay of that entry remains.

## Fix

Under the same conditions, the watch gets `ended` with the reason `ahead`, and the client libraries open it afresh. One stream still never goes back. The replica sends its verdict as a stall with a fixed text, which a server of format 12 can pass on.

A watch is ended only in a cluster that has recovered its directory or adopted servers. Elsewhere a watcher that is so far ahead has probably reached servers that were declared lost, and it must go on looking for the later era.

## Test

`OpenRecoveryIssuesTest.aWatchOfAnEraThatIsSetAsideEnds` and `aWatcherWithAnInventedSeqDoesNotChangeTheBoard`.
