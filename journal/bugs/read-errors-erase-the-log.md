# Passing read errors made servers erase their sound logs

## How it showed

Reads failed for a second while three servers started, or for some seconds before they crashed. Every board was gone, although no byte had been damaged. On one server, the same erased a kept copy.
A single failed read at a start also made a later repair of deleted files write zeros, and call them whole.

Found by independent tests of the platform and of the storage.

## Cause

`SectorReader` gave zeros for any error. `SegmentFile` took its samples from them, or compared its samples with them, and concluded that another program had overwritten the file.
`SegmentFiles` then renamed a file of zeros over it. Recovery, and the moving of kept copies, took the same zeros for damage.

## Fix

[Only a bad sector gives zeros](../decisions/failed-reads.md). No sample comes from one, and a check whose read fails shows no change. A repair waits until the file can be read, and reports a loss whenever it keeps less than everything.
It sets aside any file with content whose name it takes. A log with no readable header and several bad sectors is no longer begun anew, and a lane's folder is absent only if the file system says so.

## Test

`ReadErrorsTest` on real servers, `FailedReadsTest` and `SectorReaderTest`.

## Cost

A start takes ten seconds longer for each file with bad sectors. A server whose storage fails for longer than that at a start ends, and must be started again. Files that were set aside take room until an operator deletes them.
