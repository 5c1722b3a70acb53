# A large bad area kept the log from shrinking

## How it showed

6 MiB of a segment went bad for good. The lane waited for them for ever and freed no segment, and its server could not start again.

Found by an independent test of the handling of read errors.

## Cause

Over 1 MiB of failing sectors always counted as an outage, since a wrong verdict could not be undone.

## Fix

It [can be undone now](../decisions/log-images.md). An area counts as bad if it stays the same for 80 s, while the device gives another sector of the file past the page cache.

## Cost

An outage that has this form makes its boards wait for a restart.

## Test

`FailedReadsTest.aLargeAreaThatStaysBadOnAWorkingDeviceIsGivenUp` and `SectorReaderTest`.

## What is left

A whole unreadable file still stops a start. The same verdict was tried for it, and [was undone](history-after-a-whole-bad-file.md).
A large area on a file system without direct reads still counts as an outage, since nothing there shows that the device works.
