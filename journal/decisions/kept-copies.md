# Kept copies

**Decision:** a replica that was declared lost is a read-only board on its own server. That server's log is the only record of it, its name says where it is, and a thread of its own replays it for each read. **Commit:** kept: make each superseded copy a read-only board that any server lists and reads.

## The problem

After a mistaken loss, confirmed edits lay in copies that only `tessera salvage` could read, on a stopped server. The only way to end the alert was to wipe that server.
A first trial (`node/KeptCopies`, in "recovery: a first trial of eras that the directory issues") showed them as boards. It replayed a copy with blocking reads on the protocol thread, showed it on one server only, and listed every copy, although after most losses few have anything to offer.

## Where copies are recorded

| option | verdict |
| --- | --- |
| In the directory | Not built. It would list the copies of a server that is down. But copies arise just when the directory is lost, replaced or fenced, and a recovery could lose the record while the disk still has the copy. |
| In every survey's answer | Not built. A zone that returns can have hundreds of thousands of copies, and `accept-loss` uses the same surveys. |
| On the server's disk alone | Chosen. A survey counts them, and `CopyLister` then asks only the servers that have any. |

The price is that a list of the boards now surveys the fleet, for a second at most, and that a copy is not listed while its server is down.

## Names

The trial used the copy's number on its server. Every server has a copy 1, the number is reused after a deletion, and `recovered-1.north` is also a user's board in one test and a [displaced board](../bugs/one-name-means-two-boards.md) in another.

N now has four digits from the server's name, eleven from the copy's identity, and three of checksum.

- The first four let a keeper find the server in its mirror. Without them, any token could start a survey of the fleet with an invented name.
- The checksum lets the gateway tell a copy from a board by the name alone, which it must do to check rights. A fixed length would not be enough, since people put timestamps in names.
- Ids longer than 64 characters would have kept the whole original name, but they break the contract's pattern. So the name is cut, and a glob must then match every possible ending.

The directory's `recovered-N.NAME` for a displaced board stays a second mechanism. Such a board is a working group, and old logs must replay to the same entries, so its rules and the code that serves it would both have had to stay. Its N has at most ten digits, so the two never collide. Its rights still go by its new name.

## Which copies have nothing more

| option | verdict |
| --- | --- |
| Compare the copy's `seq` with the one from which the era went on | Not enough. An adopted copy, or one of an earlier release, may have other edits under the same numbers. |
| Compare the hash at the copy's last `seq` | Wrong twice. A survivor's uncertain edits are renumbered, so after a power loss nearly every copy would be kept. And if only hashes are compared, another edit that gives the same state hides a lost one. |
| Find the copy's last 64 edits in the board's history, by id and hash, from the same `seq` on | Chosen (`RedundancyCheck`). |

The history must come from a replica of a later era. With an ordinary request, a stale mirror could lead to the other lost server, which has exactly the same edits.
A copy that was released is not kept again if a later loss goes back behind it. It can still be salvaged for a week. ([That has since changed.](../bugs/a-redundant-copy-was-the-last.md))

## Reading

A checkpoint is decoded in one call of the app, and a state is written in another, so slices of the protocol thread cannot be made short. Apps were always promised only that one thread at a time uses a state, so the replay runs on a `Worker`. The simulator's worker is a timer.

The test had six real servers with heaps of 600 MB, on 32 cores with a load of 30 to 40 from other work. The copy had a state of 16.4 MB and 100,044 edits after its checkpoint, 29 MB in all. One client replayed it again and again, while another edited a second board through the copy's server every 10 ms. The variants alternated, three times each.

| | replay, s | other board: median, ms | p99, ms | worst, ms |
| --- | --- | --- | --- | --- |
| No reads (six runs) | | 4.9 to 9.7 | 12 to 21 | 15 to 50 |
| The same steps on the protocol thread | 1.2 to 2.0 | 10.7, 6.9, 7.3 | 44, 29, 28 | 72, 66, 57 |
| On the worker | 0.7 to 1.3 | 4.0, 4.1, 9.2 | 20, 22, 32 | 28, 31, 44 |

A first read of the whole state through another server took 1.2 s. The trial would have stopped its server for a whole replay.
Six reads at once of that state succeeded with heaps of 300, 200, 150 and 110 MB. With 80 MB they were refused as `overloaded`, and the server went on.

## Wrong guesses

- **That `atLeast` reads of a frozen replica keep its edits readable.** A restarted replica answers no read before it has caught up, which a frozen one never does. Its state also lacks the last confirmed edit. Showing undelivered entries under the board's own name could be a wrong answer, so a frozen replica's log is read in place, as a kept copy. Taking the log over at the freeze would have given one name throughout, but a later copy could then be dropped as a duplicate by mistake.
- **That `Salvage` replays like a replica.** A change to the votes told the state machine its era in a new call, which `Salvage` did not make, and confirmed moves showed as pending. The random seeds found it. A view is now one call.
- **That a change of a copy could be refused as `not_possible`.** That is 409, which for an edit means "rejected". It is now `read_only`, with 400.
- **That a deletion should erase.** No other command destroys a last copy at once, so a deleted copy expires after a week.

## What is left

A copy's history begins at its last checkpoint, because only the frames after that are taken over. A side that went on for long under load shows its earlier edits only in its state.
Keeping more means pinning the replica's older records and its history, which the log now drops with their segments.
