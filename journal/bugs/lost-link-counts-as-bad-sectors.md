# A lost link to the storage counted as bad sectors

## How it showed

Three servers started while their storage was out of reach, with all but 256 KiB of each log in the page cache. A preloaded library gave `ENOLINK` for direct reads. Each server recorded the rest as damaged, and the board stayed down after the storage was back. With `EIO` it recovered.

Found by an independent test of the handling of failed reads.

## Cause

A direct read tells an outage from a bad sector, and only `EIO` counted as its failure. But Linux passes the block layer's own error to a direct read, such as `ENOLINK` or `ETIMEDOUT`.

## Fix

Every error counts, except a missing file and those that say that there are no direct reads.

## Test

`DirectFileTest`.
