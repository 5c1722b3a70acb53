# The log keeps an image of what it could not read

**Decision:** A start goes on without bad sectors, but keeps the segments as they were. A later start recovers that image as a log of its own, and takes back what nobody has replaced. **Status:** still holds.

## The problem

No wait shows whether a sector will recover. Peers must repair one server's bad sector, but the same verdict on a majority [lost a board](../bugs/recovered-sectors-stay-lost.md).

## The options

Only the last was built.

| option | result |
| --- | --- |
| Never start without synced sectors. | One bad sector would need an operator, and two on different servers would stop all their boards. |
| Ask the cluster first whether it can spare the data. | The server knows its peers only from its log, the library has no such question, and a kept copy has no peer. |
| Pin the segments until the replica is repaired. | Segments go oldest first, so the lane's other boards would fill the disk. A kept copy would pin them for ever. |
| **Rename the segments instead of deleting them.** | The cost is fixed, no record changes, and an earlier release ignores the files. So it works before an upgrade is finalized. |

## Why a replica may return

A replica that is not intact counts in no quorum, and only a flush makes it intact. If none has, it may take its former log and state, with the promises that it has made since. To its peers it was down. It inherits no proof.
Any new damage adds another image, so that a replica which was repaired and damaged again never returns to the earlier one. A replica that may not vote again becomes a kept copy.

## An unreadable last write

A batch that was synced within 100 ms before a loss of power, and is unreadable at the next start, leaves the same disk as a torn write. It used to be overwritten, which lost confirmed edits if that happened on a majority. It cannot be taken back once its replicas have voted without it.

| option | result |
| --- | --- |
| Call it damage to every ledger. | Safe, but whole lanes and the directory would wait, even for the empty batch that ends every idle log. One bad sector would have a server copy all its histories. This remains the fallback. |
| Add a level of trust, "intact but for the last write", to the quorum rules. | It needs a model, a wire format and an atomic record for all groups. It would settle no more cases: a majority of doubtful replicas may hide an entry from all the others, even from its sequencer. |
| **Let the mark list the batch's ledgers, and call it damage to those.** | The mark has a sector to itself, which is written whole anyway, and the list is the manifest that the next batch carries. The rules for damaged replicas and images do the rest, so no quorum rule changes. |

A mark that is readable and older shows that the batch was never synced, and nothing is damaged.

The command that gives the write up only leaves a file beside the image. The next start reads that image as if its unreadable end were torn, and takes the replicas back by the usual rule. Such a disk is at worst an old one, so giving up on one disk of a board loses nothing. An online command would have spared a restart, but needs a message, and a second way to take a replica back.

## What failed

The random tests found these mistakes in the first version.

- An image counted as the latest if its recovery found new damage. But a replica that bad sectors had hidden entirely is newly damaged once they recover. What counts is whether anything is missing after the image before.
- The record of a recovery can be hidden too. What it had skipped is then valid again.
- An old image was removed while a later one was unreadable, and a replica fell between them. All images now go together.
- A crash while a copy was put back could leave enough parts to pass for the whole.

## What is left

- Only a start reads the images (`RecoveredSectorsTest.itComesBackWithoutARestart`). A server that stopped itself for that would stop its sound boards too, on a majority at once.
- A replica that left no trace, and the kept copy after an `accept-loss`, return only once every image can be read in full.
- [Histories come back too](../bugs/history-after-a-whole-bad-file.md), and so do edits whose history only the log held (`SharedHistory`).
