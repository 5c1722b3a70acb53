# An expired edit ended `unknown` on any board over a week old

## How it showed

A stored move to a board that the page had not opened ended `unknown` an hour later, since "edit 1 is no longer kept". Edit 1 was nine days older.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Both clients search from the last `seq` that they have seen, which was 0, and gave up at `gone`.

## Fix

They go on from `oldestSeq`. An edit that is found there is confirmed. Its absence counts only if the history reaches back to the last `seq` that the client had seen. A TypeScript client with a store also reads a board that it has never seen before it edits it, so that its search has a `seq` to start from.

Two rules tried to infer more from times, and both could double an edit, which is worse than `unknown`. The first trusted the oldest kept edit if it was one second older than `at`, and failed under a clock that was 20 s ahead. The second asked for five minutes, and failed under one that was ten minutes ahead.

## Cost

One read of each such board. More edits end `unknown` after a history was cut for lack of room.

## Test

`long-runs.test.ts`, `EditQueueTest.historyThatIsGoneLeavesADoubtHoweverOldItsTimesAre` and `EditQueueTest.anExpiredEditIsNotCalledFailedIfOnlyAFastClockPutsItAfterTheHistoryThatIsGone`.

## What is left

A client without a store does not read first, since a feed would load every board that it writes. If the board has discarded any history, its lost edit still ends `unknown`. `EditQueueTest` has a test that is expected to fail. The servers would have to tell a board's `seq` without its state.

## The script that first showed it

Its set-up no longer works: history now ages only by running time, and its tab closed during the new first read. A tester made a copy with the same checks, in which the nine days also pass on the monotonic clock, the servers are killed instead of stopped, and the network slows down only when the move is sent. That copy has not passed yet.
