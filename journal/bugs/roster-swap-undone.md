# Two changes to membership that were undone

**Decision:** The waits that these changes mended stay, because the changes caused worse. Their code is in the history.

| commits | change | why it was undone |
| --- | --- | --- |
| `5b29f639`, `e4fe0743` | A failed member is swapped for its successor in one change of the roster. | `HastyOperatorTest` got all-clears with only two whole histories, and directories of formats 9 and 10 no longer had their checkpoints' hashes (`OldDiskFormatTest`), probably because `Roster` had a new field. The Spin model held, and 73,900 edits on real servers showed no fork. |
| `b13ce593` | A server raises its promise to its peers' while there is no quorum, so that a `vouch` takes effect (seed 254 at `8915e639`). | It announced the promise before its sync. An independent test forked a board with it in the simulator. |
