# A snapshot hid pending edits of a live board

## How it showed

A user typed "buy milk" on a broken connection, reloaded, and typed " today". The board ended with "buy m today", and every edit was confirmed.

Found by an independent test that built an application on the client, in Chromium.

## Cause

A snapshot does not say which of the sent edits it contains, so the client hid them. The board was `live` all the same, and the next edit was made on a state without them.

## Fix

The client reads the history up to the snapshot to find them, unless their outcomes come first. Until then it goes on showing the state from before the snapshot, with all of the user's edits on top. A board that has no such state, as after a reload, is `connecting`.

Being read-only after every snapshot would drop keys in the middle of typing. Waiting for the outcomes alone would freeze a healthy board while a move waits for one that is down.

## Cost

After a reload with sent edits, a board becomes `live` a round trip or more later. If the history is gone, it waits for their outcomes.

## Test

`snapshots.test.ts`, and the random stories of `screen.test.ts`.
