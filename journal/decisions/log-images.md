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

## What failed

The random tests found these mistakes in the first version.

- An image counted as the latest if its recovery found new damage. But a replica that bad sectors had hidden entirely is newly damaged once they recover. What counts is whether anything is missing after the image before.
- The record of a recovery can be hidden too. What it had skipped is then valid again.
- An old image was removed while a later one was unreadable, and a replica fell between them. All images now go together.
- A crash while a copy was put back could leave enough parts to pass for the whole.

## What is left

- Only a start reads the images (`RecoveredSectorsTest.itComesBackWithoutARestart`). A server that stopped itself for that would stop its sound boards too, on a majority at once.
- A batch that was synced within 100 ms before a loss of power, and is unreadable at the next start, leaves the same disk as a torn write. It is overwritten (`StorageLimitsTest`). Calling it damage would make boards wait after any loss of power that tears a write. Nor can the batch be taken back later, since its replicas have voted without it by then.
- A replica that left no trace, and the kept copy after an `accept-loss`, return only once every image can be read in full.
- [Histories come back too](../bugs/history-after-a-whole-bad-file.md), and so do edits whose history only the log held (`SharedHistory`).
