# One damaged audit line made new disks lose all later records

## How it showed

One line was damaged in all three copies. The disks were replaced in turn, each after it was ready, and the ten sound records behind that line were gone.

Found by a reading of the journal, and then shown on real servers.

## Cause

A journal is copied as a prefix, and its length counts only up to the first damage. So the lines behind it were never sent, and no new disk waited for them.

## Fix

If no peer has mended the damage in 10 s, each run of sound lines behind it is copied into a journal of its own, which is passed on like any other. Its id is a hash of the old journal's id and the run's offset, so all holders make the same one. Until then the server tells no new disk that it has everything, and is not cleared for a stop.

Sending a marker for the damaged bytes was rejected. It needs a new message and format, and a marker could overwrite a line that another peer still has.

## Test

`AuditAllClearTest.norDoTheyIfALineIsDamagedInEveryCopy`.

## Cost

Those records are stored twice on the damaged disks. `tessera audit` merges them by their ids.
