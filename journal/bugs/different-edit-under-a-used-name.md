# A different edit under a used name was confirmed, and not applied

## The problem

A script with a fixed `client` counts `n` from 1 on each run. On its second run within ten minutes, each edit found the outcome of the first run's edit of that name.
It was answered `confirmed`, and nothing was applied. The API forbade the reuse, but the README's own example invites it, and the answer was false.

## The decision

Each edit has a 64-bit `Fingerprint` of its boards and operations. It is logged with the edit, and kept with its outcome, its decision, its holds and its applied parts.
An attempt with a known name and another fingerprint is `invalid` as `reused`. Entries of disk format 10 and earlier have the fingerprint 0, which matches everything and adds nothing to a hash, so old logs replay as they did.

### What to hash

| Option | Result |
| --- | --- |
| The bytes of the operations | Rejected. Go, Python and JavaScript order keys, escape text and print numbers differently, and a map's order may change between runs. A true resend that is called `invalid` is worse than the bug. |
| Compare with the history, only when a name is found | Rejected. It costs a new edit nothing, but history lacks rejections and other boards' parts, and is not replicated state. |
| Hash inside the gateway's `JsonScanner` | Not built. It would save a pass, but the simulator and the directory make edits without the gateway, and would need a second implementation. |
| The JSON value, in one pass of its own | Chosen. An object's fields are summed, strings are hashed unescaped, and numbers as digits and a power of ten. |

The gateway's thread computes it when it builds a `Request.Part`, and it travels with the request. The protocol thread, which is the bottleneck, only adds and compares.
A 32-bit hash could share a `long` with the position, and so need no cursor object. Those 24 bytes were preferred to a miss in four billion.

### What it costs

These are the thread's processor times in a warm loop over 256 different edits, on Java 17 and a heavily shared AMD EPYC. The range is that of the last four of five rounds.

| Operations | Bytes | Time |
| --- | --- | --- |
| An `amend` of two times | 88 | 229 to 262 ns |
| A `book` with a note | 174 | 356 to 394 ns |
| An `amend` with a long note | 4,133 | 2.4 to 2.7 µs |

An edit's message grows by 9 bytes, a forwarded part by 8, and an outcome by 8 in memory and in a snapshot. The account counts 160 bytes for an outcome instead of 128, since a snapshot's bytes count four times.
A board that has ever voted also looks each new edit up among its applied parts.

### Multi-board edits

The first guess was that comparing at the decider is enough. It is not, for three reasons.

- Two edits that differ only in the decider's part would share a voter's hold. The refused one would then release it, and leave the other half applied. So a request for a vote carries the whole edit's fingerprint.
- An edit with other boards may have another decider. So voters object too, if they hold, have applied or have decided a different edit of that name.
- The decider must record such a refusal before it releases votes, or a second attempt with the same votes could commit. But the record would also end the first edit, if that is still collecting its votes. So it is made only if there are votes to release.
  Two edits in flight together can still both be refused, which is true of each.

A replica answers `reused` by itself only for what its board has decided. A hold that it sees may be gone, and the edit applied, in entries that it has yet to deliver.

A respelled resend used to be `held` by its own first attempt. It now shares that attempt's hold.

## What is left

A name is known only to its edit's decider, and to the boards that hold or have applied a part. An edit of other boards, or of a voter of a rejected edit, is judged as a new one, and its answer is true.
Catching those would need one table of names for the whole cluster.

Tombstones have no fingerprint. If clocks were set back, a new edit under a forgotten name can fall within its tombstone, and is then `expired` instead of `reused`. Either way it is `invalid` and has no effect.
A random seed found this, and `HonestErrors` now dates an edit from the first use of its name.
That use counts even if it reached no server. In seed 60026300 it went to a crashed one, and the tombstone of the client's next `n` later covered the name.
A resend of the first edit would rightly have been `expired` too, and a board cannot tell the two apart.

## Tests

`FingerprintTest`, `ExactlyOnceTest`, and `ReusedNameTest` in the simulator and on real servers. The random workload reuses one name in sixteen, and `OneEditPerName` checks the answers.
Both client libraries fix an edit's operations before they name it, and take a new `n` for each new try. The page edits only through the TypeScript library.

## A used name after a loss

Nine of 12,000 fresh random seeds, such as 50002308, called a move partly lost that no loss had touched. A decider that has had a loss asks the voters whether the move is committed there, and `Inquire` gave only the name.
A voter that had committed a different edit of that name said yes. We suspected the renumbering too, but it had no part in this.

Reading the other steps showed the worse half of the fault. If a loss takes a voter's part, the voter no longer knows the name, and may apply another move under it. `Verify` and a late `Commit` were then answered with that move's `seq`, so the lost part was confirmed.
All three steps now carry the fingerprint, which adds 8 bytes to each voter's commit. `PartlyLostMoveTest` has a scenario for each.
The first fix missed a voter that is itself the other edit's decider, whose own hold has no fingerprint (seed 50007462). Longer messages change a run, so a seed that passes proves little. We found the miss by replaying the old build with a patch that changed no bytes.

One answer stays imprecise. If a decider loses its decision and then decides a different edit of that name, a resend of the first is `reused`, although a voter may have its part. The list of half moves names it.

In seed 60007818 a move reused a name that its client had settled. Its decider had never seen that client, but a voter had, and so the move was `aborted` without any fault. That is final, true and without effect, and a client that follows the API cannot meet it.
The check that only a fault aborts an edit excused this case, until [the answer became `settled`](settled-move-is-aborted.md).
