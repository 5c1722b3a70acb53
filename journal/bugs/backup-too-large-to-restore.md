# A backup that had succeeded could not be restored

## How it showed

One writer sent 330,000 edits under fresh `client`s. `backup` exited with 0 and replaced the last good file, and `restore` refused the whole file as too large.

Found by the review of `c04ea8f6`.

## Cause

A board's image held an entry for each client of the last ten minutes, and only `restore` checked its size.

## Fix

Those entries have a budget of 16 MiB (`WatermarkBudget`). The subjects with the most clients lose theirs first, and keep only tombstones. The budget is applied when a file is restored too, so older files work.
`backup` checks each board's size before it replaces a file.

## Test

`LargeBackupTest`.

## Cost

Beyond the budget, a resend without `at` is not recognised after a restore. The oldest tombstones lose their names, so an edit stamped during such a flood may be `expired` after a restore although it was never applied.

## The attempt to break it

The code was reviewed, and nothing was found. A user's state of over 64 MiB was not tried on real servers. `LargeBackupTest` shows that it fails the backup before any file is replaced.
