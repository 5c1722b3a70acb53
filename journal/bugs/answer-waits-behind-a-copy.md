# A client's page of history waited behind the copy of that history

## How it showed

`HistoryCopyTest.aReplicaThatIsStillCopyingHasAPeerAnswerItsClient` failed on a few seeds. A new replica behind a path of 20 KB a second forwarded a client's read, and the answer missed its timeout of a second.

## Causes

The answer shared the stream `BULK` with the copy's pages, each of which takes seconds there. That was the obvious cause, and only half of it.

The test asked in the very moment in which the copy began. The link then sends a whole window of 32 datagrams, of which the path drops 30. It paces itself only after about 45 losses, and it sends every lost frame again before any new one, whatever their streams.

| Option | Failures of that test |
| --- | --- |
| A few edits join the calls, if the peer's last page of a copy was large. | 1 of 40 seeds, and another one after an unrelated change. |
| **The copy has a stream of its own.** | 3 of 60 seeds. If the client asks 2, 4 or 8 s into a long copy, none of 108 runs. |
| The same, and a server's first page has 2 edits instead of 32. | 10 of 60 seeds. The burst only comes later. |

The stream of its own needs no state and no thresholds, and serves answers of any size. The test now asks at those three later times, when a page takes far longer than the timeout.

## As the copy begins

`HistoryCopyTest.itDoesSoEvenAsTheCopyBegins` asks at that first moment, on 400 seeds, and was at first left as an expected failure. We took its cause to be the link's single queue of retransmissions. With a queue for each stream it still failed, on its 32nd seed.

A trace of the datagrams showed why. The answer came from one peer and the page from the other. The page's short frames took each of the path's tokens as it came, so the answer's one long datagram never found enough. No sender can mend that, since only the receiver knows of both.

| Change | What it does |
| --- | --- |
| Streams take turns at retransmission, and while a few have lost frames, every other datagram begins with a new frame of another. | A short message passes a lost window on the same link (`RetransmissionTest.aShortMessageDoesNotWaitForTheLostWindowOfALongOne`). |
| A lane's first pages have 1, 2, 4 edits and so on. | Little is in flight when the read comes. |
| A page waits for the board's reads that came before it, for a second at most (`ReadsFirst`). | The next page leaves the path to the answer. |
| A read goes to the peer that is sending a page. | The two then share one link, which has learnt the path's pace. |

The second and third were measured only together. With them the slowest of 2,800 answers at the copy's start took 627 ms. But 3 of 126 later reads then failed. It turned out that the test of those had mostly asked for an edit that the replica had itself, and that a forwarded one passed only by chance. With the fourth change, 120 forwarded reads took at most 348 ms (`itDoesSoForAnEditThatItCopiesLate`).

Without the small first pages, 2 of 1,200 answers at the start still failed. With them, pages followed each other while another member was still sending the newcomer its view, and two neighbours then found it behind: `AllClearTest.theRemovalOfADeadServerIsUnderWayUntilItsHistoryIsRebuilt` failed on 2 of 34 seeds. A slow first page is now followed by a rest of its own length, and that test passed on 40.

A first version let any stream's new frames into those datagrams. On a path that drops nine in ten, the large transfer then added frames faster than it repaired them, so it is now passed over.

## What is left

Any other answer that comes from one peer while a large transfer comes from another shares the narrow path with it by chance.
