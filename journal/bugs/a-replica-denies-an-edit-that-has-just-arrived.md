# A replica said that it lacked an edit which had just arrived

## How it showed

An absentee with the last history got its place back, and a member logged one edit as lost that the absentee had.

Found by the random simulator, in two of 200 seeds of `LastHistories`.

## Cause

The absentee took the edit back from its own disk while it was reading it for a peer. The read had found nothing, so it answered that the edit was missing.

Our first guess was wrong: that the absentee had joined the roster between the inquiry of the members and that of the absentees, and was in neither list. The code allowed that too, but the seeds still failed without it.

## Fix

A replica tells of a lack only if it still lacks the edit when it answers. An inquiry also concludes nothing if the roster has changed since it began.

## Cost

A replica whose files are gone tells of that only after its next survey, which the failed read starts.

## Test

Seed 4900000091, which `SwarmTest.anEditThatArrivesDuringAReadIsNotDenied` runs.
