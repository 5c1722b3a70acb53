# A failed read is not data

**Decision:** The log waits for failing storage, and calls a sector bad only on evidence. The history never judges a failed read at all. **Status:** still holds.

## The problem

A bad sector and an outage of the storage give the same error. The first is one server's loss, which its peers must repair. The second loses nothing, but hits all servers that share the storage.
We had treated every error as the first kind, and [servers erased their sound logs](../bugs/read-errors-erase-the-log.md) and [their history](../bugs/read-errors-erase-the-history.md).

## The options for the log

| option | result |
| --- | --- |
| Stop at any error. | Not taken. A power loss leaves a bad sector on every server, and [none of them starts](../bugs/unreadable-sector.md). |
| Pass a third answer, "unreadable", to every owner of a ledger. | Not taken. Each owner would need its own retry, and a start must decide in the end anyway. |
| Retry for a time, and then give zeros. | Not taken. A longer outage would still erase everything. |
| Also require that most of the file can be read. | Our first version. A review showed that the page cache can fake that, and that a fixed number of sectors was all of a small file. |
| **Also require that the device gives another sector past the cache.** | Taken (`SectorReader`). |

A sector is bad if it fails eleven tries in ten seconds under those conditions. At most 260 sectors of a file can be, which is what a torn write can spoil, and at most a third of a segment.
After any other failure a start ends with an error, and a running log keeps waiting. Its owners see a slow disk, so none of them had to change.

## The history

It needs no verdict, because an edit can be copied from a peer while its old file stays. A block that fails is remembered and tried again, and its edits count as missing meanwhile.
A merge that meets it ends without effect. The file goes once nothing unreadable in it is wanted.

## What remains

- The verdict was final, and had a limit of size. [Images of the log](log-images.md) have since ended [both](../bugs/large-bad-area-stops-the-log.md).
- A segment that is wholly unreadable for good keeps its server from starting.
- A file of the history whose index stays unreadable is never freed.
