# A passing read error erased the history, and a lasting one stopped it

## How it showed

Reads of the history failed for 12 s on three servers, which then deleted their files. All 1,000 edits were answered with 410.
On a server with one damaged inode, a whole lane read and wrote no history any more.

Found by an independent test of the history.

## Cause

`ArchiveFiles` gave zeros for an error, so the pack counted as damaged, and was replaced by what could be read of it. `PackStore` failed as a whole if one file could not be opened.
It also deleted a pack merely because another one had a wider name.

## Fix

[An unreadable block is not a damaged one](../decisions/failed-reads.md#the-history). Its pack stays, its edits are copied from peers, and all other packs work.
A pack is deleted at a start only if the wider one can be shown to have its edits.

## Test

`UnreadablePacksTest`. The random simulation fails the reads of all servers together, and has the old behaviour as the planted bug `failed-read-is-zeros`.

## Cost

Edits that were copied during an outage take twice their room, until their packs are merged or they expire.
