# A group that delivers nothing must not keep the server's memory

**The problem.** A replica kept its own messages, and its logged entries, in memory until they were
delivered. Groups that lose their majority take edits for the few hundred milliseconds until they notice,
and then kept them for as long as the fault lasted. At 48 MiB the budget is overdrawn and every board on
the server refuses. `SickGroupTest` does that with eight boards and edits of 200 KB.

**Options.** We built only the last.

| | |
| --- | --- |
| A share of what is free for each group | Each sick group still keeps its share, so enough of them leave nothing. And a member cannot turn away what others send. |
| A separate account for sick groups | The healthy are spared, but nothing bounds the account. |
| Take the memory back | **Chosen.** |

**How.** Once a quarter of the budget is in use, a replica that is stalled, or has delivered nothing for
1.5 s, lets go (`Standstill`). Its own messages are given up, as after a snapshot: their clients are told
`unknown`, and resend. Its logged entries may have been acknowledged, so they cannot be dropped; their
payloads are left to the log, and read back when they are safe (`Stowage`). A view change needs only the
place, view and sender of an entry, so none of it had to learn of this. Until a group is noticed, two
rules protect the others: past the budget every sender's window shrinks to 16 KiB, and once it is
overdrawn all undelivered entries are stowed, in any group.

**A stowed entry that fails its checksum stops the server.** Fetching it again would mostly work, but not
if this replica alone holds the cut, and then the group would wait for ever on a claim that is no longer
true. A restart takes the claim back in the way that is already checked, as damage.

**A mistake.** Our first stories cut two members of three off *together*. Those two were a majority, and
went on; the stowed entries were dropped and never read. Only the story with the damaged entry showed it.

**What is left.** A stowed entry still counts 64 bytes. A diverged replica stows nothing, since its new
snapshot is logged with the entries after it. Snapshots on their way to peers count against the same
budget, and nothing bounds how many are made at once. `tessera_unstable_bytes` also includes routing's
queues, which have a bound of their own.
