# The Java client never loaded a large board on a slow link

## How it showed

A board of 5 MB could be neither read nor watched at 20 Mbit/s. With a round trip of 800 ms an edit had no outcome in 20 s.

Found by the review of `c04ea8f6`.

## Cause

Only whole messages counted as a sign of life, and the answer to a ping waits behind a snapshot. The wait for that answer was a fixed 200 ms, and no retry had
more time.

## Fix

Arriving bytes count as a sign of life. The wait for a ping's answer grows by twice the quickest answer that the link has had. After three unanswered attempts,
each attempt of a request gets more time than all before it, which covers a slow upload.

## Test

`SlowLinkTest`.

## Cost

A distant server that dies is given up two round trips later than before.

## The attempt to break it

Three sessions ran against real servers under faults, through a proxy that raised the round trip of open connections to as much as 900 ms, held all bytes for up
to 6 s, and cut connections. All 7,600 edits had their outcomes, and no watch had a gap.
