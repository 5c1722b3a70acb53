# A large edit on a slow uplink never ended

## How it showed

An edit of 200 KB at 128 kbit/s was applied, but neither client learned that. They kept uploading copies, and the board's later edits waited.

Found by an independent test of the clients, on real servers.

## Cause

A ping waits behind the upload, so the server seemed silent, and the link was closed after 10 s.

## Fix

After one silence, a large edit gets more time at each attempt, and its link stays open for up to a millisecond for each byte. The Java client puts no further copy on a silent link.

## Cost

The edit is still sent two or three times: it takes about 40 s in the simulation, where one upload takes 12.5 s. Giving the first attempt that time would have slowed every failover of a large edit.

## Test

`outages.test.ts`: "a large edit ends on an uplink", and `SlowLinkTest`.
