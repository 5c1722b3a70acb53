# Tests that had been weakened

Independent reviews found these less strict than they had been, or than their promise.

| Test | What it let pass | Now |
| --- | --- | --- |
| `HealedPartitionTest.aSoleSurvivorsDeletionCountsLikeAnEdit` | A survivor that served without its deletion. | The survivor must be fenced, or say that the board is deleted. |
| The random simulator's operator, since seed 1457 | It adopted any fenced server once a write had been given up, and so could mend a wrong fence. | It acts only if every fenced server was given a disk from before the directory's latest recovery. |
| `FenceTest.aFencedServerShowsWhatItHasAndChangesNoBoard` | A fenced server that hid its own edit. | It runs with and without such an edit. The four other cases with a stray keep one without edits, because a stray with an edit must now stop both sides. |
| `LanesAfterALossTest.oneLaneFromBeforeAnAdoption…` | A whole fleet that was fenced by one old lane. | The others must serve again. That was [a bug](../bugs/a-strays-old-disk-fences-the-fleet.md). |
| `HistoryRoomTest.aSmallDiskTakesNoPastStates…` | A wiped server without old edits, for which a peer answered. | Its own oldest edit must be the first. |
| `TrueHolds` | A read of the retention that was refused as `in_doubt`. | The exception is gone. No hold changes a retention, so that read now needs only a barrier, and a board in doubt answers it. |
| `FenceTest.aRemovalLiftsTheFence…` | A fleet that was fenced again by servers that it had removed. | It is as it was in `8cc89249`: the chosen side goes on. |
| `FenceTest.theFenceReachesServersThatNeverMeetTheOtherSide` | It required the recovered side to serve without an edit of the other, because the one server that it met had only logged that edit. | Without that edit it must serve as before, and with it it must be fenced. |
