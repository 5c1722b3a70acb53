# History is copied in compressed pages, several at a time

**Decision:** a donor's archive thread compresses each page as one block, and the receiver's unpacks it. A copy asks all peers for up to 24 pages at once, at a rate that the operator can set. The stored blocks themselves are not shipped.

## The problem

A copy had one page of 1,024 edits in flight for each of four boards. Both protocol threads decoded and encoded every edit, and the edits travelled at three times their stored size. A million edits took 12 s, or 34 s from 50 ms away. A week of one server's peak would have taken 1.6 or 4.6 hours, during which a wiped server is not ready and a drain waits. The target was 15 minutes, or 50 MB of stored history a second, with a p99 within twice the calm's.

## The options

| Option | Result |
| --- | --- |
| Ship the stored blocks, and write them straight into a pack | Not built. With thousands of boards most blocks are shared between two or more, so the receiver would store its neighbours' edits too. It would also be a second way into the archive, beside the rules for replaced, corrected and protected entries. It is what remains if more speed is needed, since the receiver now compresses each edit twice more. |
| Compress each page anew, and supply its entries as before | Chosen. The entries are opaque, so bases travel with them, and nothing about durability has changed. |

Only the answers for the first page of a round decide whether edits are lost or expired, by the same rules as before. A page that was asked for ahead either arrives or is asked for again. Pages and rounds both start small and double, so short histories in the simulator take the same paths as long ones.

Two limits were found by reading, and have not been measured. A copy now waits while the merges are behind, or small packs would gather without end. And each page of old edits read the index of every later pack, of which a week has hundreds. A pack now remembers the last few ranges that it was found not to have.

## Results

Five servers and the load generator shared three cores of a busy machine. Thirty boards with 530,000 edits were resized onto an empty server, under 825 edits a second. These are single runs, and the first 8 s of each went into the rosters' changes.

| | before | after |
| --- | --- | --- |
| Until all is copied, on a quick network | 15 s | 12 s |
| The same from 50 ms away | 24 s | 11 s |
| p99 in the calm, and during the two moves | 25, 225 and 111 ms | 9, 239 and 173 ms |

**Neither target has been shown.** The runs are too short and the cores too crowded to give a rate, and the p99 during a move is far above twice the calm's, as it was before.

## Tests that changed

Two scenarios' helpers made a copy slow by giving a narrow link notes that were all dots. Those now compress to almost nothing, and six cases no longer met a copy in progress. The notes are now random text. No assertion changed.
