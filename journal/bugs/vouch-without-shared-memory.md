# Without `/dev/shm`, a copy of a disk could be vouched for anywhere

## How it showed

An independent test started servers while `/dev/shm` was full or read-only. It froze s2, started it elsewhere on a complete copy, and vouched for that. When the first process woke, both sides confirmed an edit under one `seq`.

## Cause

A replica logs the machine and path where it was proven, and takes a `vouch` only there. That place was a property of the boot mark. A server without a mark logged no place, which also means that the proof was given up at a clean stop.

## Fix

`FileDisk` computes the place whether or not the mark can be opened. A `vouch` now logs the place too, so that a copy which is taken afterwards cannot be vouched for as well.

## Test

`MappedBootMarkTest.aDiskWhoseMarkCannotBeOpenedStillKnowsItsPlace`, and the variant `VOUCH_FOR_THE_COPY` of `inherited-proof.pml`.

## Cost

Such a server's disk now needs `accept-loss` if it moves beside a dead server, as every other disk already did. A replica that an earlier release wrote without a mark has no place until its next flush.
