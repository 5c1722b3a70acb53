# An edit of the TypeScript client has one stage

**Decision:** `LocalEdit.stage` is one of seven values, and a table lists the steps between them. Any other step throws.

**The problem.** The client inferred an edit's state from five fields, and its parts disagreed about which meant "was sent". That let [edits overtake each other](../bugs/edit-latest-lets-edits-overtake.md). In the same way a [forgotten `seq`](../bugs/forgotten-version-taken-for-failed.md) counted as a failure, and a [failed write](../bugs/store-failure-taken-for-an-outcome.md) as an outcome.

| option | verdict |
| --- | --- |
| A sixth field, "was sent" | It mends one case, and adds to the cause. Not built. |
| Let the pipeline take out any edit | A sent edit is named in its successor's `follows`, so all behind it must be sent again. Not built. |
| One stage | Chosen. Only a `leading` edit is decided, only a `queued` one is replaced, and the pipeline has one method for each. |

Whether an edit is stored is not a stage, because it changes independently of all of them. It is `isStored`.

`screen.test.ts` checks the result against what the user meant, which it works out without the client. Its user edits by index and without any `test`, so an edit that is hidden, dropped or reordered changes the wrong item.
