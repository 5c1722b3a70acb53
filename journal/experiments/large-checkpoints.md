# Checkpoints of a large directory

**Decision:** The directory keeps each entry's JSON in a persistent map, and a mirror writes its checkpoint in pieces of 64 KiB, one in a turn. **Commit:** directory: write the mirror's checkpoint in pieces, and serialise each entry only once. **Status:** still holds.

## The problem

When the log first reached its budget at Harborline's peak, the reclaimer asked every mirror for a checkpoint. Each serialised 20,000 boards, or 6 MB,
in one turn. Seven servers stalled for 113 to 186 ms, and 277 views followed although nothing had failed. The directory's members stalled about 60 ms more for its own checkpoint.

## Options

- **Copy the old checkpoint forward.** That needs no serialising, but it still copies the whole checkpoint, and all edits since, in one turn. Not built.
- **Serialise on another thread.** The log would still copy 6 MB in one turn, and a one-core server has no other core. Not built.
- **Keep the directory in pages, and write the changed pages.** A burst of new boards changes every page between two saves. Not built.
- **Write an immutable snapshot in pieces.** Chosen. Every entry was already serialised once for its hash, so `SerializedTable` keeps those bytes, which
  costs about 350 bytes a board. Its map is persistent, so taking a snapshot costs nothing. `MirrorCheckpoint` gives each piece a ledger of its own.

## A wrong guess

We took serialising for the whole cost. In a small test on a busy machine, making the text of 20,000 boards took 20 ms of CPU before the change and 7 ms after it.
Copying it on its way to the log took 6 ms more, but 76 to 91 ms the first time, probably because that memory had never been touched. So the text must not exist in one piece.

## The group's own checkpoint

That left the checkpoint of the directory's replica. We ran three servers with 20,000 boards and a log of 192 MiB, and logged every timer and turn by the **CPU time of its thread**, because the machine was busy.

| path | period | CPU in one turn |
| --- | --- | ---: |
| The reclaimer asks the directory's replica for a checkpoint. | each pass of the log | 94 and 103 ms |
| `RateReporter` samples every replica. | 5 s | 5 to 16 ms |
| `Rebalancer` scans 256 boards. | 20 ms, for one pass after each change of the directory | up to 7 ms |

The last two now work in smaller slices. For the first, we considered these options:

- **Fewer copies.** The text was copied six times, and now twice. That alone would still put 6 MB into one turn, and into the syncs that every other board waits for.
- **A ledger for each piece,** as the mirror has. Erasing, setting aside, salvage, state transfer and the attribution of damage would all have to know of those ledgers. Not built.
- **Pieces within the group's ledger.** Chosen. A checkpoint was already a list of frames, so nothing that reads one changed. Each piece is a change without effect, and the base that
  follows adopts the pieces and pins the segment of the first. Recovery rejects that base if a piece is missing. `Application.openSnapshot` lets the directory give its text unassembled.

Every checkpoint above 128 KiB is written so, and in the simulator every one above 2 KiB, so that the random runs cover it. While the disk is full or memory is short, a checkpoint still takes one turn.
At first a piece was written every millisecond, and an interrupted checkpoint began again in pieces. On a slow disk the pieces themselves exhausted the log, so the checkpoint never ended and the log was never reclaimed.
Each piece now waits for the sync of the one before, and a checkpoint that was given up is repeated in one turn. `LargeCheckpointTest` needs both rules.
`CheckpointInPiecesTest`, `LogModelTest` and the planted bugs `reclaim-early-pieces` and `ignore-missing-pieces` check the pieces.

The same run afterwards had no turn of over 10 ms in 110 s, where it had had 12 in 130 s, of up to 115 ms. The longest timer took 6 ms, to checkpoint one ordinary board.
Nine servers at 75,000 edits/s with logs of 768 MiB then reclaimed about 100 segments each in 100 s, and installed no view. The directory's checkpoint took at most 3 ms of a turn.
But those servers were saturated, perhaps partly by the measuring: the p99 was 2 s, and ordinary turns took up to 84 ms. **So that run does not show that stalls are gone, and none of ten minutes has been made.**
We also did not find the slow second in every ten of an earlier run. The client's survey of the placement has that period, and it copied the list of all boards in one turn. It no longer does, but we have no evidence that it was the cause.

## What still grows with the boards

These need a fault, a slow or new server, or an operator.

- A state transfer of the directory's group takes one turn on each side.
- A verdict on a peer visits every replica that is shared with it, and `tessera status` and `/v1/replicas` visit every replica.
- A keeper sends a whole snapshot to a new keeper, and the new keeper parses it, in one turn each.

Without a fault, the last turn of a mirror's checkpoint erases the former pieces, with two small frames for every 200 boards.

## What checks it

`LargeMirrorTest` counts the bytes that each turn gives to the log while it is reclaimed, with 1,000 and 4,000 boards. It also crashes the server at every piece, and damages one.
