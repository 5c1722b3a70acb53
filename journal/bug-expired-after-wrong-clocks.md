# After wrong clocks, a board may call new edits `expired` (open)

## How it showed

If the clocks ran ahead for over ten minutes while more than 1,024 clients of a board came and went, the board later calls new edits `expired`, while real time
passes through the times that those clients used. No edit is applied twice.

## Cause

A board keeps a bounded number of named tombstones, and merges older ones into intervals of time, within which it cannot tell a new edit from a forgotten one
([why](wrong-clocks.md)).

## Fix

None yet, and none was tried. Any bounded memory has some such limit, and applying the edit could apply it twice.

## Test

`ForgettingTest.aNewEditIsAppliedAtATimeThatWrongClocksOnceGaveToManyClients` is expected to fail.

## Cost

None.
