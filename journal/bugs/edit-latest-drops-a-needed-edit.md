# `editLatest` dropped an edit that a later one built on

## How it showed

A user moved an item of a JSON list with `editLatest`, deleted another by its index, and moved the first again. The first move was replaced, and the deletion removed an item that she had never touched.

Found by an independent test that built an application on the client, in Chromium.

## Cause

Only a provisional version or an undo counted as building on an edit, and a JSON patch has neither. The old edit was also dropped before the new one was made, and in another write to the store, so an exception or a reload could lose both.

## Fix

A model says how a later edit relies on an earlier one (`Model.relianceOf`). For a berth plan the answer may be that it could need the room, and a rebase without the earlier edit then decides. The old edit is only hidden until the new one is queued, and one write exchanges them.

No model is known for a board that is not open, nor in the Java client. There an edit without a key keeps all earlier ones, and edits with different keys count as independent.

Replacing only a board's last edit would have been simpler. It was rejected, because a feed of two ships would then never have an edit replaced.

## Cost

A call compares the edit with every queued edit behind it, and may rebase them. That was not timed. With a model that lacks `relianceOf`, only a board's last edit is replaced.

## Test

`edit-latest.test.ts`, the random stories of `screen.test.ts`, and `EditQueueTest.anEditIsNotReplacedOnceAnEditWithoutAKeyMayBuildOnIt`.

## What is left

If the exchanging write fails, a later write stores the new edit, and the tab is reloaded before a retry succeeds, both edits are sent, in order. `edit-latest.test.ts` has a test that is expected to fail. The new edit's record could name the edits that it replaces. That was not tried.
