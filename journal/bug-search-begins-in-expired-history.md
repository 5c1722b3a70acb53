# An expired edit ended `unknown` on any board over a week old

## How it showed

A stored move to a board that the page had not opened ended `unknown` an hour later, since "edit 1 is no longer kept". Edit 1 was nine days older.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Both clients search from the last `seq` that they have seen, which was 0, and gave up at `gone`.

## Fix

They go on from `oldestSeq`. An edit that is found there is confirmed. Its absence counts only if the oldest kept edit's time is before its `at`: by five minutes, or by a second if the edit is also too young for the retention to have dropped it.

## Cost

The second rule rests on clocks. It would be wrong if the clock that gave `at` was over a second ahead of the board's, and a lack of room then cut the history within that difference after the edit.

## Test

`long-runs.test.ts`, and `EditQueueTest.historyThatIsGoneLeavesNoDoubtIfItIsOlderThanTheExpiredEdit`.

## What is left

If no edit from before is kept, as on a board that was idle for a week, a lost edit still ends `unknown`. The client cannot tell that from a history that was cut for lack of room. `long-runs.test.ts` has a test that is expected to fail. The servers would have to tell the time of the newest edit that they have dropped.
