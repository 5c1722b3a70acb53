# A restore over a slow link never finished

## How it showed

Through a proxy of 8 Mbit/s, `restore` sent about 40% of its bytes twice. At 2 Mbit/s it sent 31 MB for a backup of 13 MB, and then gave up.

Found by a tester of the operator's tools, on real servers.

## Cause

It sends 32 pieces of 192 KiB at once, and allows each 5 s. On a slow link they share the bandwidth, time out together, and are all sent again.

## Fix

`UploadWindow` limits the bytes in flight. The limit starts at 256 KiB, grows with each answer that takes under a quarter of the timeout, and halves at a timeout.
A piece that is larger than the window goes alone, and gets the time that it takes at 64 kbit/s. The time that a request waits for the window does not count against `--wait`.

## Test

`UploadWindowTest`. On real servers, the restore at 2 Mbit/s now sends 12.9 MB, and takes 72 s.

## Cost

A restore takes a few round trips to reach its full width, and again after a timeout. Once the window is at its smallest, a server that hangs can hold up the pieces for 30 s.

## The attempt to break it

A tester stopped all servers during a restore. The pieces took turns, and each spent `--wait` by itself, so the command did not give up. It now does so once no server has answered for that long after a timeout, which can be about a minute later than before this fix.
The test is `UploadWindowTest.theSilenceOfAllServersCountsOnceForAllPieces`. Restores went on after one server had hung for good, and after all had hung for 8 s.
