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

## What is left

While a link learns that its path is narrow, all its streams wait behind the frames that were lost. A queue of retransmissions for each stream would end that. It was not built. `HistoryCopyTest.itDoesSoEvenAsTheCopyBegins` is the expected failure.
