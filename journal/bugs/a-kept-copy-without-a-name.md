# A kept copy without a name

**Decision:** a copy's board is the one that its replay finds. **Commit:** kept: find a nameless copy's board in its log.

## The problem

After a loss of 400 boards on real servers, `status` listed five kept copies with an empty `OF`, and they never left the list. A replica learns its name by delivering the board's first message. It records how far that is safe only with a later write, so a restarted replica of a board that was hardly edited has delivered nothing.
Such a copy could not be compared with its board, and so raised the alert for good. While it was frozen it was not listed at all, although its log may hold a confirmed edit.

## Options

| option | verdict |
| --- | --- |
| Take the name from the mirror when the replica is set aside | Not built. An excerpt may have dropped the board, and copies of earlier releases would stay nameless. |
| Rename the copy once it has been read | Not built. Its name would change after every restart, or need another write. |
| Take the original from the replay, and keep the copy's own name | Chosen. It also removes a case from `RedundancyCheck`. |

The copy's own name then lacks the board's, so only a token that may read every board reads it.
