# One edit under wrong clocks misdated all later edits

## How it showed

An independent test made one edit while all clocks were 300 days ahead. A minute after their correction, edits were still dated 300 days ahead.

## Cause

A board's time could only rise.

## Fix

From format 12 on, a replica multicasts `SetTimeBack` ahead of its next message if the board is over a minute ahead of its own clock and of a majority's (`EditTimes`). The message names the wrong time, so a delayed one has no effect.

Two other designs were rejected. Letting any message with a much earlier time set the board back would misdate edits after a mere pause.
Following a leap only slowly would not help if the clocks stay wrong for long.

## Test

`EditTimesTest.timesAreRightAgainOnceTheClocksAre`. The simulator's `AgreedTimes` allows a decrease only once two clocks have been wrong, and by no more than the clocks' errors.

## Cost

Times can now decrease. A board cannot tell a correction from [all clocks in reach falling behind](few-clocks-misdate-edits.md), and follows that too. History does not expire early for it, since expiry also needs running time.
