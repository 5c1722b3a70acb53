# Upgrading without downtime, and going back

**Decision:** One number covers the wire and the disk. The directory records it, the links carry it ahead of all other data, and every entry and batch names it. A board has no message of its own for adopting it.
**Commits:** `d2d2d4aa`, `2c60cab8` and `baccde45`. **Status:** still holds.

## The problem

Every release so far needed all servers stopped, and going back lost the edits since the backup. A single trial server converted its folder although it could not join.
The plan was to read a format in one release and write it in the next, so each logged change would have cost two releases and two rolls of the fleet. The least that an upgrade can cost is one roll and one edit of the directory.

## The options

The losing designs were rejected on paper, and not built.

| question | chosen | rejected |
| --- | --- | --- |
| How does a board adopt a format? | Each entry names its format. The first in a new one is the adoption, so 20,000 idle boards log nothing. | A message for each board. It needs pacing, `accept-loss` can lose it, and history and salvage could not decode an entry without the board's state. |
| How does a lagging server learn it? | From the first datagram of any peer that knows. | From its mirror alone. A server that is cut off from the directory would log and relay new entries while it still claimed the old format. |
| What stops a server that goes back during the command? | The directory orders its registration against the finalization. If it comes second, its peers end its sessions and it stops. | A first phase in which every server pledges. A wiped disk forgets its pledge, and a failed command would leave half the fleet unable to go back. |
| What if the directory loses the finalization? | Any server that has the format records it again. | Letting the format fall. Boards may already have new entries. |

An edit's entry keeps its size, because the format shares the byte of its kind. A decision and a step of a move each gain a byte, for a flag that replaces a test for trailing bytes.
A datagram names the format only until one such datagram is acknowledged, and never in format 11. The edit path gains a few comparisons of integers, which were not timed.

## What failed

- At first only the server's identity recorded the format in the log. In seed 29171099 a flipped bit destroyed that record, and an old build began to recover a newer log. Every batch names the format now.
- The probe for a running `b7cd8d86` passed its test against today's links, and did nothing against the real release: hellos had grown from 448 to 512 bytes. Its test now uses that release's recorded answer.
- The scenario for the race passed with the links' part removed, because the mirror stopped the old build first. It fails without that part now that the old build is also cut off from the directory.

## What was run

Of 2,105 seeds with mixed builds, none failed. 662 finalized, and 427 stopped a running old build. With the gate taken out of `release/next-build.patch`, `UpgradeTest` fails at its first restart.

These are the longest waits in ms, one run each, on a host that other work overloaded. The servers had 512 MiB and no optimising compiler. Every edit was confirmed, and was in its board's history once.

| servers, edits a second, cores | warm-up | upgrade half | kill one | roll back | upgrade all | finalize |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 50, ten of their own | 104 | 149 | 94 | 116 | 192 | 180 |
| 6, 1,000, ten of their own, first part | 1,147 | 865 | 423 | 617 | | |
| the same, second part | 1,548 | | | | 1,556 | 485 |
| 6, 1,000, 22 shared, at a load of 70 to 100 | 3,152 | 4,216 | 5,263 | 5,245 | 7,033 | 957 |

The last row is the whole of `release/upgrade-test`, with 626,630 edits. It has not run on an idle machine, so the goal of one second is shown only for three servers. In the larger runs the cold servers missed it before any was restarted.

## Rolling restarts

Greedy colouring gives 29 batches of 26 to 33 servers for 800 servers and 20,000 boards, as the directory places them. A cell has up to 30 servers, which bounds that number at any size.
`ok-to-stop` reserves nothing. A lease in the directory would protect two scripts from each other, but would need an expiry and a way to override it.

## What is left

The group layer's entries, the mirror's checkpoint, a restore's upload and a backup's records name no format of their own, and the last three still end in optional fields. The batch, snapshot or file around them names one.
A build can write every format from 11 on. Dropping one needs a release that first makes all idle boards adopt a later one.
