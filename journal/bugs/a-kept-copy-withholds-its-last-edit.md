# A kept copy does not give its last edit back to the history

## How it showed

A replica took a snapshot from its only peer in reach, which was then lost. When that peer returned, its kept copy filled the gap in the history, except for the last edit.

Found by reading the code. Our first two attempts to reproduce it passed. A sequencer's state is seldom confirmed at its last entry, so it gives its checkpoint and the log after it. And a board that has been idle for a minute has logged a comparison of hashes. It takes a follower, in the first seconds after an edit.

## Cause

Each record of a log says how far the log was safe, so nothing says it of the last one. A kept copy lends only edits that were safe, since the board may have another under the same number.

## What was tried

It is not fixed. The edit stays readable in the kept copy, and `status` lists the gap.

| Attempt | Result |
| --- | --- |
| A donor outside a working view takes a checkpoint as it gives the snapshot. | The test still failed. It loses the donor before any record could be synced. |
| Such a donor gives its last checkpoint and the log after it, so that the receiver has the last edit itself. | It failed too. The donor had not yet noticed that its majority was gone. |
| The same, with a donor that has noticed. | The receiver never reached the last edit, so the case did not arise. Probably it fetches only from a peer that works, which would make the rule dead code. It was taken out. |

## What is left to try

- The second rule for every donor, when the receiver is in the roster. Each such transfer of a quiet board then costs a read from the disk and another round of fetching. The scenarios of the planted bugs in snapshots would have to be checked again, since their snapshots would end earlier.
- The receiver remembers the snapshot's hash with its gap, and takes a kept copy's unsafe edit that has it. That costs nothing in the calm, but a hash does not prove who made the edit.

## Test

`HistoryWithoutMajorityTest.evenIfItEndsWithTheLastEditOfThatCopy` is expected to fail. Its first form ended with a burst of large edits, and passed on the seeds where a checkpoint or a comparison of hashes followed the last one. It now ends with one small edit after a rest, and that edit alone is missing on each of eight seeds.
