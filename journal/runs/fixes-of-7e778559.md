# The fixes of release 7e778559

This is how the release described them. [The changelog](../../CHANGELOG.md#upgrading-from-4ee577bd) has its upgrade steps.

## Edits and disks

- Read errors no longer make a server erase its log, a kept copy or its history. A running server [waits](../../docs/recovery.md#read-errors), and one that can read no file of a log does not start.
  If sectors go bad, it keeps its log as it was, in `*.unreadable`. Restart it if they recover, and it takes back what its peers could not supply.
- Deleting or rotating `*.log` loses nothing, and segments that are unpacked into a running server's folder no longer keep it from starting again. Writes are padded to the unit that the device reports, which can take up to 16 times the room.
- A segment that loses its last writes is noticed again. That costs a second sync: the median edit took about 7 ms instead of 4.4, at 30,000 edits a second.
- A `vouch` lapses when another process of that server is admitted. A folder that is restored with its files in `/dev/shm` proves nothing. A directory that is founded on one seed grows to three members by itself.
- A cut or a crash during a restart beside a dead server no longer makes boards wait for `vouch`. Nor do they wait for the lanes that a wiped server lacks. A server takes its name back once a namesake has been down for 15 s.
- `accept-loss` outlasts a short restart of its survivor, orders lost drains and removals again, and never gives two recoveries one cluster id. Of two sides of a library group with one era, one freezes when they meet.
- A kept copy is on three servers, with its history, and a drain moves it.
- A board that nobody has edited since `accept-loss` [redoes the lost edits](../../docs/recovery.md#when-lost-servers-return) when their servers return. Undrains and pins outlast a loss of the directory, and watches outlast an adoption.
- A deletion ends only the era that it has sealed. Other replicas with edits become kept copies, and `server adopt` lists them. An adopted server no longer refuses a working board.
- A fence lasts until `server adopt`, `server remove` or a recovery of the directory. `vouch` no longer lifts it, and no server serves with the votes of a fenced one.
- Backups hold the history, kept copies and `retainDays`, and other output no longer spoils a piped one. `status` lists kept and frozen copies while their server is down. A pin refuses another cluster's salvaged file.
- A resize keeps no dead replica in place of a live one. Neither a full btrfs disk nor clients' connections stop a server's log, and a full disk needs less room to free itself.
- A server whose boards have outgrown its heap now starts, and opens those that fit. A full server sends boards that are not pinned on it to servers with room, and a restore places boards by the servers' heaps.
- Readers of large boards on several lanes, a catch-up with 128 MB, and a long log of an earlier release no longer overfill the heap. Answers for a server that has died no longer keep their memory. A drain ends on a server with the same heap, and `status` lists a move that waits for memory.

## History and the audit log

- A server that cannot write its history refuses edits, instead of dropping history. It does not start if it cannot load its compressor or write its `archive` folder.
- Other files on the disk can stop the history from growing, but no longer shrink it.
- A server leaves a board only once a majority of the new roster has the whole history. `status`, `ok-to-stop`, `server drain` and `server remove` wait for such copies, and so take longer.
- `ok-to-stop` does not count a server that is stopping. `/readyz` waits for the history's files and the log's sync. A new disk and a drain also wait for the audit log's copies.
- Edits expire only after their server has run for `retainDays`, so no wrong clock expires them. That count begins at the last start before `upgrade finalize`, so the history may double for one retention, within its share.
- Neither an import nor a survivor of `accept-loss` drops history for a snapshot. In the library, `Application.needsLoggedMessages` asks for that wait.
- Deleted or replaced files of the history and the audit log are put back, and emptied ones are copied from peers. Damage in the audit log is mended, is not copied, and holds up no later records. Files `*.displaced*` and `*.unreadable` stay until you delete them.
- The history's alerts work with several lanes. The status's `copying`, `cleared` and `lostHistory`, the audit log's `spans` and `damaged`, and the metrics `tessera_history_edits_lost_total` and `tessera_archive_unreadable_files`, are new.

## Answers

- More resends get their first outcome: without `follows`, with relative versions after a loss, with numbers in another notation, and of a move that is spelled differently or one of whose boards was deleted.
- After `accept-loss`, a late copy of a rejected edit is not applied, and the client libraries do not double a `held` one. Other servers' clocks help to date edits.
- A half-applied move is never 200 or `reused`, and a move to a deleted board ends in 404. A full berth plan says `held` if a move may free the room.
- `status` no longer calls a working board `no_majority` because a member answered late.
- Presence names the client that has left, and a board's affinity cannot forge rows in `board list`. `board create --init` and `board watch` keep numbers exact.
- A board that has moved answers requests with short timeouts, and a cut-off server refuses an unknown board sooner. A provider's token may have `x5t#S256`.
- A watch catches up at its client's pace, and a steady download is not cut off. A crowd neither silences other watches nor is closed over a pending move. A watch whose events are seconds late is `stalled` meanwhile, and one that was ahead of its board gets a snapshot.
- At its limit of connections a server answers `/healthz`, and `overloaded` to anything else. `board watch` outlasts a proxy's idle timeout, and fails after a minute's silence.

## The clients and the page

- Neither client hangs behind a balancer with a silent server, on a slow uplink, beside a board that is down, or after a malformed edit. Watchers learn of new servers.
- The Java client and the commands no longer log a token that ends in a newline. **Replace such tokens.** Java no longer takes an old edit's time for the clock, or believes one server's refusal of a token.
- In TypeScript, edits no longer overtake each other, vanish after a snapshot, or get a false rejection. A stored edit is sent only for its subject and cluster, and no longer lapses after a week.
  The store keeps up with bursts, serves several clients, and survives a closed database. `Edit.isStored` tells whether a reload would drop an edit.
- The page's Undo takes back the last step, or says why it cannot. Impossible times and long texts are refused in plain words, and keys stay in their field until Escape or a click.
  The browser asks before a reload would drop edits, and text that is rejected after a reload comes back. A half-typed time or a restored draft no longer overwrites a colleague's change, and signing out applies to every tab. A reload shows the kept page instead of a balancer's error.
