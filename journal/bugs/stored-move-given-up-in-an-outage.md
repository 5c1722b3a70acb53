# A stored move was given up during an outage

## How it showed

After a reload, a move whose second board was down and not open failed as `aborted` after 30 s.

Found by an independent tester, on real servers and in Chromium.

## Cause

The client knew of an outage only from a refusal or a stalled copy. A voter that is down shows as `aborted`, and another move's decider as `held`.

## Fix

Once half its patience is spent, the client reads the move's other boards, and waits on if one cannot answer. It cannot wait out every `aborted`, since a full board gives that for good. An edit that is stored or shown waits out any hold.

## Test

`stalled-moves.test.ts`.

## Cost

A few reads. A board's later edits wait as long.
