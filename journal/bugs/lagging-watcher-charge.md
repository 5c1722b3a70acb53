# A watcher that lagged a little was charged for all that it had read

## How it showed

It was found by reading. Such a watcher would be closed as `too_slow` after 64 MiB.

Found by the review of `c04ea8f6`.

## Cause

`WebSocketWriteBuffer.flush` released the charge for written frames only if the channel was still writable after it had written more.

## Fix

It releases the charge whenever it finds the channel writable.

## Test

`GatewayMemoryTest.aWatcherThatAlwaysLagsIsNotChargedForWhatItHasRead`.

## Cost

None.
