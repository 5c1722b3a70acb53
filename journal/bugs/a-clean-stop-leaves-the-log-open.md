# A clean stop left confirmed edits only in the front log, and did not wait for its deposit

## How it showed

- Three busy servers got SIGTERM, and exited with 0. Each left 7 to 33 confirmed edits in no segment. After a reboot and a flipped bit in each last write, the board went on without up to three of them.
- Beside a dead third, a server whose flushes took 300 ms was stopped and rebooted. It had left no proof, and all boards waited.

Found by independent tests of the log on real servers.

## Cause

A stop was a crash to the log. Its last write proved nothing about itself, and stayed exposed for as long as the server was off. The wait for a deposit ended after 800 ms, without a word.

## Fix

The stop waits 20 s for its deposits. Then each lane hears no peer any more, reports no sync, and writes batches until one follows the last that was reported, and the last two name no write of the front log. That may take 10 s. A wait that is given up is logged.

The first version only withheld syncs. A process that was stopped just after its start then met its keeper while it was sealing, and claimed a proof that the reboot destroyed. `LostProofTest` caught that.

## Test

`GracefulShutdownTest.aStopUnderLoadLeavesEveryConfirmedEditSealedInTheSegments`, `FrontDamageTest.aLogThatIsSealedUnderLoadNeedsNeitherTheFilesNorItsLastBatch` and `InheritedProofTest.aStopWaitsForItsDepositOnASlowDisk`.

## Cost

A stop takes up to three more syncs, and up to 30 s more on a stalled disk. The shipped unit and the Compose file allow for that.
