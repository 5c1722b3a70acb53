# A restore that did not fit killed the new servers

## How it showed

Thirty `json` boards of 20 MB were restored on servers with a heap of 400 MB, and 284 MB of berth plans from seven servers on three. Both should have been refused. Instead the servers ran out of memory, some again after a restart. The backup was unharmed.

Found by a tester of the operator's tools, on real servers.

## Cause

An uploaded image was in no account, and all boards are loaded before any is opened, so nothing ever refused a piece. The image's buffer doubled as it grew, and a checkpoint copied it twice.
Opening a board reserved nothing, and 32 were opened at once. All passed the check before any was counted, and no replica waited before such a message.

## Fix

The command measures each board while it checks the file, and each piece says how much heap its board will take. From its first piece, a board counts for that much (`RestoreUpload`), also in a snapshot and when it moves. Later pieces and the opening need no further room, so a restore that fits cannot get stuck half way.

The server that takes a first piece reserves the room while it is in flight, and refuses it if its boards would take over half of its heap, or another member's do. Each replica also waits before a piece, an opening or a snapshot that would take it beyond its ceiling. The restore is then refused with the same advice. An upload that announces nothing, as in an older log, counts by its length, and is measured before it is opened. None of this decides what a message does.

The test then showed that waiting replicas got more room at each restart, since a replay could take a fifth of the heap before the later boards' checkpoints were read. A replay now leaves the room that the boards took in the last run (`HeapRecord`), and goes on after the recovery if there is more.

The pieces are kept as they came (`UploadedImage`). The largest boards are entered first.

At first the directory balanced only their number, so a server with one very large board got as many others as the rest, and the restore was refused. A restored board's entry now keeps its size, and it goes to the servers of its cell that hold the fewest restored bytes. Zones and the limit on neighbours still come first.
Balancing by number would have undone that. It now moves a restored board only to a server that then holds no more restored bytes than the leaver did. Repairs and drains ignore the sizes.

## Test

`RestoreMemoryTest` checks the account. `RestoreOntoSmallHeapsTest` restores a full cluster on the same heaps, boards of two sizes on six servers, one board that fills its servers, and too much on one, two or three small servers, whose heaps it then raises. `RebalancePlannerTest` checks the moves afterwards.

## Cost

The command parses each board once more, and loads boards together only if they have about the same size. A piece has a new kind in wire 6 and disk format 9, and the snapshot of a board that is being loaded has one more number. The size in the directory is new in wire 7 and disk format 10. It is never updated, so a board that has shrunk since its restore still keeps other restored boards away from its servers.

## What is left

A cell is still chosen by its number of boards, or by an affinity, before [the servers' heaps count](placement-ignores-heaps.md). A restore can therefore be refused although a cleverer placement would fit, and then needs a larger heap.

## The attempt to break it

Full clusters of `json` boards and berth plans were restored with equal hashes, one of them through six interruptions with kills and a wipe. A heap that was too small was refused three times without a crash, and the restore finished once it was raised.
The backups of users' apps [no longer fitted](grown-app-does-not-fit-its-restore.md), which has been fixed since.
