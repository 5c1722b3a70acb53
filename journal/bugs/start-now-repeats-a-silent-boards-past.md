# A feed that started "now" gave a silent board's whole past

## How it showed

An independent check of recorded requests under faults found it. A consumer started at `now` while some boards were unavailable. It later got them as `created`, with edits from long before its start. No release had this bug.

## Cause

[The fix for skipped edits](start-now-skips-edits.md) began a board without a known head at its oldest state. It also trusted a head from a follower or from the survey before, which may be behind.

## Fix

A start at `now` surveys until each board's sequencer has answered once during the request, and is refused at its deadline otherwise. A written-off board has no present, and is not awaited.

Two other ways were considered and not built. Starting at the time of the request lets one wrong clock skip edits. Starting at a later present with the reason `gone` drops edits that the history has.

## Test

`FeedTest.aFeedStartsNowOnlyOnceEachBoardHasSaidWhereItIs`. It replaces a test that required the wrong answer.

## Cost

One unavailable board keeps a feed that matches it from starting at `now`. Requests with a cursor, and starts at the oldest state, go on as before.
