# The archive keeps every edit, and holds back when it cannot

## The problem

The archive treated history as a cache that a peer could refill. It dropped edits when it was slow, failing or short of room. The peers ran the same code under the same conditions, and independent tests lost history on every replica in a dozen ways.

## The decision

A stream has one floor, and whatever it lacks above that is missing. Each survey finds out anew what is in no pack, so a file that comes back mends the gap. An archive that cannot write makes its log count as exhausted.

| question | chosen | also considered or tried |
| --- | --- | --- |
| Where to hold back | In the log, since groups already cope with a member whose log is full. | At admission, as before: it misses edits in flight and edits through other servers. |
| When to hold back while writes fail | At one pack's worth, which the log's reserve can usually carry. | At the first failure: a moment without descriptors would refuse edits. |
| Copies of unwritten edits on a full disk | The log keeps them, and the archive moves them when they are in the way. | A ledger with checkpoints, which the log moves by itself: the previous release would not read it after a rollback. |
| A quota's size | At most what is in use on the volume. | The size of the server's own files: another program of the same user would then erase history. |
| An edit's age | Marks of running time for each stream. | The age of its pack: each merge would make it young again. A stored limit on the clock's pace: it does not help an edit that a slow clock has dated. |

## What failed

- Keeping the copies on a full disk, while still writing no pack there, left disks full for ever in three cases of `CatchUpOnAFullDiskTest`. The log waited for the pack, and the pack for the log.
- A checkpoint also copied into the log the edits that had come from peers. In `PinnedLogTest` the log then stayed full, with 57 KB waiting. Those edits would be fetched again after a crash, so they are left out.
- The shared room first had a lock, which the core does not allow. Each lane now publishes its own figures, and figures from before a shortage count as zero, which errs towards keeping.

## The format

A stream's state has two more fields at its end: the ranges that nobody could supply, and the marks of age. The running time is in a ledger of its own. All three are written only in format 12.
Until the upgrade is finalized they live in memory, so a restart makes edits expire later, and asks for lost ranges again.
