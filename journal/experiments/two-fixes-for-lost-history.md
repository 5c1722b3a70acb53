# Two fixes for lost history that have yet to be merged

Each ends a [listed loss of history](../../docs/known-issues.md#lost-history-and-audit-records), and has its own scenarios. Neither has run in the whole of `./check`, or on real servers. Apply them with `git apply`.

| patch | what it does | what it has passed |
| --- | --- | --- |
| [history-while-catching-up](patches/history-while-catching-up.diff) | A replica that has installed a snapshot copies its history although it has no majority. | Seeds 1 to 3,000, the rival sides' seeds, and the history's scenarios. |
| [absentee-keeps-the-last-history](patches/absentee-keeps-the-last-history.diff) | An absent server keeps its place while no majority has the whole history, even if it is drained or its board is resized. | `StandInTest` on four seeds, and 250 seeds with outages. |

Both met one failure that they do not cause, in `HistoryCopyTest.aReplicaThatIsStillCopyingHasAPeerAnswerItsClient`. A client's page waited behind a page of the copy, on a link of 20 KB a second. A few edits now overtake such a page. That scenario still fails on seed 31, which has not been traced.
