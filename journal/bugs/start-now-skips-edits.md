# A feed that started "now" skipped edits

## How it showed

An independent test started a feed at `now` on 40 boards whose states needed two pages, and then edited each. 19 of the edits never came as events.

## Cause

The first cursor said only that a board was to begin at the present, and a later page read whatever was the present by then.

## Fix

The first cursor has each board's `seq` and era, from the survey. A later page asks for that very state, and says `gone` or `jump` if it gets another. A board that did not answer the survey began at its oldest state, which was [wrong too](start-now-repeats-a-silent-boards-past.md).

## Test

`FeedTest.aBoardThatTheFirstPageHasNoRoomForStartsWhereItWasThen`.

## Cost

A busy board that is not in the first page needs a replay.
