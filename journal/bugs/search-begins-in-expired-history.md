# An expired edit ended `unknown` on any board over a week old

## How it showed

A stored move to a board that the page had not opened ended `unknown` an hour later, since "edit 1 is no longer kept". Edit 1 was nine days older.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Both clients search from the last `seq` that they have seen, which was 0, and gave up at `gone`.

## Fix

They go on from `oldestSeq`. An edit that is found there is confirmed. Its absence counts only if the oldest kept edit's time is five minutes before its `at`. A TypeScript client with a store also reads a board that it has never seen before it edits it, so that its search has a `seq` to start from.

At first one second was enough, if the edit was too young for the retention to have dropped it. A clock that was 20 s ahead then doubled an edit, which is worse than `unknown`, so that rule is gone from both clients.

## Cost

One read of each such board. More edits end `unknown` after a history was cut for lack of room.

## Test

`long-runs.test.ts`, `EditQueueTest.historyThatIsGoneLeavesNoDoubtIfItIsOlderThanTheExpiredEdit` and `EditQueueTest.anExpiredEditIsNotCalledFailedIfOnlyAFastClockPutsItAfterTheHistoryThatIsGone`.

## What is left

A client without a store does not read first, since a feed would load every board that it writes. If no edit from before is kept, its lost edit still ends `unknown`. `EditQueueTest` has a test that is expected to fail. The servers would have to tell a board's `seq` without its state. The rule of five minutes still rests on clocks.

## The script that first showed it

Its set-up no longer works: history now ages only by running time, and its tab closed during the new first read. A tester made a copy with the same checks, in which the nine days also pass on the monotonic clock, the servers are killed instead of stopped, and the network slows down only when the move is sent. That copy has not passed yet.
