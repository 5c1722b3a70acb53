# Accepted losses on real servers

**Result:** no confirmed edit was hidden, repeated or misnumbered under load. Two faults of kept copies were found and fixed.

## What was run

Eight server processes held six or seven boards of three and five replicas: berth plans, `json` documents and a user's app. The directory kept its majority throughout. Twelve clients sent edits, moves of two and three boards, resends, reads and requests for history to random servers, and every server had a watcher of every board.

There were 48 stories, with about 98,000 edits. The lost servers were cut off, paused, killed, wiped or removed, or returned on an old disk. Survivors had different tails, or died around the start of their era. Frozen replicas restarted, and boards went back to them. Losses came twice in a row, and during drains and resizes.
Fourteen stories had edits of 30 kB, and seven ran in a restored cluster. Another run lost 400 boards twice, and killed the survivor when 22 of the second eras had begun.

After each story a script followed `status` and the guide, and then checked the record.

| promise | result |
| --- | --- |
| A confirmed edit that is on some disk is on its board, or in a kept copy that `status` lists. | Held. About 5,100 were only in copies. |
| No `seq` means two edits or two states, in answers, events, histories or copies. | Held. |
| No edit is applied twice. Watchers see no gap, and end with the board's state. | Held. |
| Once the fleet is whole, every confirmed edit is on the board, and default reads show it. | Held. |
| A move is whole, absent or listed, and only halves are listed. | Held, for 128 halves. Of the 400 boards, twelve were asked. |
| No server crashes, and the guide brings every board back. | Held. It took `vouch` or a repeated command seven times. |
| `verify` and `backup` succeed afterwards. A copy has its original's rights. | Held. |
| A rejection is final. | Broken 24 times, always by servers that had been declared lost and still ran. |

The last row follows from the assumption that lost servers are off. Their side rejects a move as `aborted`, or an edit as `held`, and a resend to the new era is applied once. A true loss can take a rejection with it in the same way, which the guide now says.

## What was found

- [A redundant copy could become the last one](../bugs/a-redundant-copy-was-the-last.md). Reading the code found it, and the random stories did not, because their lost servers all returned before the next loss.
- [A kept copy could lack its board's name](../bugs/a-kept-copy-without-a-name.md). Only the run with 400 boards had boards that nobody edited.

Deleting a board also ends the replicas that were frozen or away. They are set aside as `deleted`, even if they have edits that the board lacked. We left that, since the operator has asked for the board's end.
