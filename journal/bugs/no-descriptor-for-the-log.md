# A flood of connections could take the descriptors that the log needs

## How it showed

A flood of connections used up the process's descriptors. Had the log created or deleted a segment just then, the server would have stopped.

Found by the review of `c04ea8f6`.

## Cause

`SegmentFiles` took `Too many open files` for a failed disk.

## Fix

The directory stays open for its syncs, and the creation of a segment waits for a descriptor.

## Test

`DescriptorShortageTest`.

## Cost

None. If the shortage outlasts the spare segments, the server counts as one with a stalled disk until it ends.
