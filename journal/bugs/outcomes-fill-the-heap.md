# One writer's outcomes filled every replica's heap

## How it showed

A client sent rejected edits without `settled`, or used a new client name for each. All of the board's servers ran out of memory, and again at each restart. With 4 GiB they hung instead.

Found by the review of `c04ea8f6`.

## Cause

`DedupTable` allowed eight million entries for each board, whatever their size or the heap. Only a later edit dropped any, and `ClientOutcomes.trim` stopped at the first young row. Past 1 GiB, doubling a buffer overflowed in `Encoder` and `BatchBuilder`, so every write copied it.

## Fix

`BoardMemory` counts the bytes of all outcomes on a server, with the copies that a checkpoint makes, by subject. A subject is refused before the multicast once it has more than any member of the board has free, unless its edit settles enough. Heartbeats carry the free room. While outcomes take much room, a server multicasts `Forget`, which drops those that it has seen for ten minutes, in any row. Nothing is forgotten early. The buffers' growth saturates.

## Test

`BoardMemoryTest.aSubjectsRejectionsAreRefusedLongBeforeTheHeapIsFull`, `aRestartedIdleBoardForgetsItsOutcomesButNotEarly`, `oldOutcomesBehindAYoungOneAreForgotten` and those beside them; `SmallHeapTest`; `BufferGrowthTest`.

## Cost

A new kind of log message, and a new field in heartbeats. With 4 GiB, a subject that never settles gets about 7,000 edits a second on one server, where each board allowed 14,000. One careless client can have its subject's other clients refused.

## What is left

A restart begins the ten minutes again. A table that an earlier build let grow beyond the heap still needs a larger heap, once. A table is written in one turn, which at its limit with 4 GiB is about 130 MB for each subject.

## The attempt to break it

Real servers with 400 MiB were flooded with rejected `json` edits, with long paths and client names and falling numbers, through all members and a non-member at once. That was done by one subject, and by twelve with edits of two boards. A bystander was served, and all restarted together with the same heap.
Subjects that flood in turn [shut out the others](subjects-in-turn-take-all-room.md).
