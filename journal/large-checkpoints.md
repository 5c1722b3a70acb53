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

## What still grows with the boards

- A member of the directory takes its replica's checkpoint in one turn, like that of any large board. It now only copies bytes, but **that is no cure**.
  With 20,000 boards on three real servers and a busy machine, it took 8 to 105 ms of CPU, against 33 to 122 ms before. In the same runs, the mirror's
  first turn fell from 35 to 97 ms to under 0.5 ms. A cure needs a log that accepts a group's checkpoint in pieces, and an `Application` that can give one.
- A keeper sends a whole snapshot to a new keeper, and the new keeper parses it, in one turn each.
- The last turn of a mirror's checkpoint erases the former pieces, with two small frames for every 200 boards.

## What checks it

`LargeMirrorTest` counts the bytes that each turn gives to the log while it is reclaimed, with 1,000 and 4,000 boards. It also crashes the server at every piece, and damages one.
