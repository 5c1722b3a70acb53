# A write tore its synced neighbours

## How it showed

By reading. A device that writes more than 4 KiB at once can destroy earlier batches when the power fails. So could a start without direct reads, if it could not copy its newest segment.

Found by a review of [the limits that we had noted](../decisions/torn-sectors.md#limits).

## Cause

Batches were padded to 4 KiB on every device. And such a start wrote the whole segment again, in case a failed sync had left a batch in the page cache alone.

## Fix

Batches are padded to the unit that the device or the file system reports, up to 64 KiB (`WriteUnit`). Recovery skips any padding, so the format is the same.

A write that fails is blanked in the page cache at once, and no start writes a whole segment in place.

## Cost

On such a device a lone edit takes up to 16 times the room in the log. A process that is killed between a failed sync and the blanking, and whose next start can neither check nor copy the segment, may later find that batch damaged.

## Test

`LogRecoveryTest.aDeviceThatWritesFourSectorsAtOnceTearsNothingThatWasSynced`, `WriteUnitTest` and `NoDirectReadsTest`. No real device of that kind was tried, and the blanking has no test.

## What is left

A device that hides its unit, or a file system that does not align files to it, can still tear synced data, as it can its own. The audit log's lines are not padded.
