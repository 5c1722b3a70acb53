# Reclaiming memory from stalled groups

**Decision:** When memory is short, a group that delivers nothing gives up its own undelivered messages and keeps its
logged entries only on disk (*stows* them). Stalled boards therefore cannot make healthy boards refuse edits.
**Commit:** `a68a952`, then `4a9766b`. **Status:** still holds.

**The problem.** A replica kept its own messages, and its logged entries, in memory until they were delivered. A group
that loses its majority accepts edits for the few hundred milliseconds until it notices, and it then kept them for as
long as the fault lasted. Once they reached 48 MiB, the server's shared memory budget was exhausted and every board on
the server refused edits. `GroupIsolationTest` reproduces that with eight boards and edits of 200 KB.

**Options.** We built only the last.

| | |
| --- | --- |
| A share of what is free for each group | Each sick group still keeps its share, so enough of them leave nothing. And a member cannot turn away what others send. |
| A separate account for sick groups | The healthy are spared, but nothing bounds the account. |
| Take the memory back | **Chosen.** |

**How.** Once a quarter of the budget is in use, a replica that is stalled, or has delivered nothing for
1.5 s, lets go (`StallEviction`). Its own messages are given up, as after a snapshot: their clients are told
`unknown`, and resend. Its logged entries may have been acknowledged, so they cannot be dropped; their
payloads are left to the log, and read back when they are safe (`SpilledEntries`). A view change needs only the
place, view and sender of an entry, so none of it had to learn of this. Until a group is noticed, two
rules protect the others: past the budget every sender's window shrinks to 16 KiB, and once it is
overdrawn all undelivered entries are stowed, in any group.

**A stowed entry that fails its checksum stops the server.** Fetching it again would mostly work, but not
if this replica alone holds the cut, and then the group would wait for ever on a claim that is no longer
true. A restart takes the claim back in the way that is already checked, as damage.

**A mistake.** Our first stories cut two members of three off *together*. Those two were a majority, and
went on; the stowed entries were dropped and never read. Only the story with the damaged entry showed it.

**What is left.** A stowed entry still counts 64 bytes. A diverged replica stows nothing, since its new
snapshot is logged with the entries after it.

## The 64 MiB

`tessera_unstable_bytes` adds up three layers, whose own limits came to far more than 64 MiB: 48 for groups and
any number of snapshots, 48 for routing and 4 a peer besides, and 10 for each link. Each now has a fixed share, so that
none can starve another. The shares are reasoned, not tuned.

| | MiB | when it runs short |
| --- | --- | --- |
| groups | 30 | As above, from a budget of 20. With 10 on their way to peers, no further snapshot is given; the asker tries another donor. |
| routing | 24 | From 6 on, a lane that holds 64 KiB gets no more. Nothing is queued that does not fit: a call is refused, a feed closed. |
| links | 10 | From 4 on, a link that holds 32 KiB begins no message. |

**It is still not a proof.** A link can't drop what it has begun, and dead peers must not stop the others, so links
hold 4 MiB plus 32 KiB and one message *for each peer*: under 10 with 48 silent peers and 64 KiB messages, which
is tested, but more with larger ones. A group may pass its share by one snapshot until it has stowed its entries. And
two things that may themselves exceed 64 MiB are counted but go beside the shares (`tessera_routing_outsize_bytes`): the
copies for a read of several boards, up to 128 MiB and one board, and one snapshot of a directory of over 18 MiB.
