# A wiped server was ready before its own disk was

## How it showed

A new disk took 300 ms for a sync. Its server lost power just after `/readyz` had said yes, while the next disk was replaced. Boards and the directory stayed down.

Found by an independent test on real servers.

## Cause

`Readiness` judged by memory. The other two members suffice to install a view, so the record that makes the new log intact had not been synced.

## Fix

`Readiness` waits for a sync of the log after the last replica has caught up.

## Cost

One more sync before a server is ready.

## Test

`AllClearTest.aWipedServerIsReadyOnlyOnceItsOwnDiskHasItsBoards`.
