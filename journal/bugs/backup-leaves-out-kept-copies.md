# A backup left out the only copy of confirmed edits

## How it showed

It was a known issue, which an independent test reproduced. A backup succeeded without a word about two kept copies. A copy also vanished from `status` while its server was down.

## Cause

Only its own server knew of a copy, and a backup listed only the directory's boards, less those that had lost their names.

## Fix

Each lane records its copies in the directory (`CopyReporter`). The list for a backup includes them, and a plain read serves each of the backup's requests, so the previous release's command saves them too. A restore makes each an ordinary board. A backup fails if it cannot read a copy, because it would otherwise replace the last file that has it.

## Test

`KeptCopySafetyTest`, and `DirectoryLossTest` for a board that has lost its name.

## Cost

A new table in format 12. A dead server with a kept copy stops backups until it is removed. The record holds 1,000 copies of each lane, and no frozen replica.
