# Storing edit history as an index into the log

**Replaced by [the archive](archive.md),** except for how pages end and how watchers catch up.

**Decision:** A board's history is a small note for each applied edit, which points to the message that the group has
already logged. No edit is stored twice. **Commit:** `c009dea`, then `9e1d6ba`.

**The problem.** Applied edits must be readable later, because watchers resume from a sequence number (`seq`) and
clients look up edits whose outcome has expired. The group has already logged each message. But that log is indexed by
position and not by `seq`, it also holds rejected edits, duplicates and views, and it lacks the state hash after each
edit.

**Chosen: a note per applied edit**, on the log's history shelf: position, size, view
and hash. A typical note is 22 bytes before the log's framing, where a second copy of the edit
would be 200 or more. The price is a read of the disk per edit, so a page reads its notes in a batch
and then 64 messages at a time. The size is in the note so that a page is bounded before it is read.

**Sixteen notes make a record**, a *sheet*; at first each was one, which doubled the log's records. The
open sheet would be lost in a crash, and recovery delivers only what follows the checkpoint. But notes are
the same on every replica, so the open sheet is simply part of the snapshot.

**Notes from a diverged past.** Recovery delivers edits again, and their notes are skipped, not
rewritten. Erasing the notes at a rebuild is then not enough. A replica can diverge in memory,
write wrong hashes, and crash unnoticed; or crash between logging a peer's snapshot and logging the
erasure. So when a new life reaches the last sheet it compares that one's checksum with its own,
and erases them all if they differ. That is one small read per board per start. With the comparison
removed, `HistoryTest` is served the wrong hashes.

**A page that would end at this replica's `seq` waits for a read barrier.** Otherwise a lagging
replica would tell a client that its expired edit was never applied. A stalled replica serves what
it has.

**Catching up with a busy board.** Reading until level never ends if the board moves during every
read. A watcher reads up to where the board stood when it began, and keeps later events in a backlog
of at most 8 MiB; past that it reads them from the history too. At first it got a snapshot then, which
made a long catch-up skip edits however fast it read. Now it gets one only after losing 8 MiB of
ground, since a crowd of watchers that cannot gain would otherwise read for ever. The history holds no views, so a replica keeps its
last four in memory and puts them in their place; older ones are left out, never misplaced.

An idle board takes about 640 bytes, apart from its group, its ledgers and its application's state
(10,000 boards, heap after collection).
