# A move that was held while its board was refilled never entered the history

## How it showed

A board held moves whose decider was cut off, and its three disks were replaced in turn. After the heal the moves were applied, and the history answered 410 for them at once.
Later replacements then dropped all the history before that hole, since a copy goes on from after a gap.

Found by a tester of the core, on real servers.

## Cause

A record of the history names the message that carried the edit, which for a part of a move is the request for the vote, or the decision. A replica that starts from a snapshot in which the part is held lacks that message.
It [copies the history](history-lost-with-disks.md) only up to the snapshot's `seq`, and the part gets a later one. A replica's own checkpoint had the same effect, if the log discarded the message while the part was still held.

## Fix

If the log no longer has a part's message when the part is applied, its record contains the whole part (`EditHistory.lacksMessageOf`, `HistoryRecord`).

The rule needs nothing new on the disk to outlast a restart. If the part is still held in the checkpoint, it is applied again. Otherwise its record is in the checkpoint's open batch, or in a batch that was written.
Replicas take their checkpoints at different times, so the checksum of a batch leaves the parts out.

## Test

`HistoryCopyTest.aMoveThatIsHeldWhileEveryReplicaIsRefilledEntersTheHistory` and `HistoryTest.aPartThatOutlivesItsMessageWhileItIsHeldIsKeptThroughRestarts`.

## Cost

A record has a second form (disk format 10). Such a part is written twice, and stays in memory and in snapshots until its batch of 16 records is full. The account of memory does not count it meanwhile.
A batch that fills while the disk is full is written without its parts. A hole that an earlier build has left stays.

## The attempt to break it

The first version kept every part that had been held during any checkpoint, and so [filled the heap in plain use](large-moves-stay-on-the-heap.md).
