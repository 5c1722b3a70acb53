# A flood of some boards had its subject refused on all others

## How it showed

A script sent a million edits to two boards, each under a new client name. For as long as their outcomes were remembered, the servers refused the same subject's edits of a third board, which had one call.
It showed only now and then, when the flood was just enough to reach the limit. Nothing was lost.

Found by the check of the promises, on real servers.

## Cause

A subject's outcomes counted together on all of a server's boards, and once they took [as much as they left free](outcomes-fill-the-heap.md), every edit of that subject was refused.

## Fix

A subject that has used its share still has an allowance on each board, of a thousandth of the pool (`BoardMemory.isWithinAllowance`). The board's edits in flight count towards it. That is ample for a client that settles, and about 8,000 edits in ten minutes for one that does not, with a heap of 4 GiB.

The bound on the heap is unchanged, because an allowance is usable only while the pool has room. A subject's allowances together must also leave as much room as they take. So a subject that floods every board gets about three quarters of the pool, and other subjects share the rest by the former rule.

## Test

`BoardMemoryTest.floodsOfSomeBoardsDoNotShutTheirSubjectsOutOfAnother` and `aSubjectsFloodOfAllBoardsLeavesRoomForOtherSubjects`.
`aSubjectsClientsCountTogetherOnAllBoards` used to expect the refusal of the first edit on another board. It now expects the subject to get no more than the allowance there.

## Cost

A subject can take three quarters of the pool, where it could take half. Each board keeps one number for each subject whose outcomes it remembers. No format changes.

## What is left

A subject that floods some 250 boards of one server has spent its allowances too, and so has any subject but the smallest once about ten have flooded in turn. The heap is finite, so some such limit must remain.
`BoardMemoryTest.floodsOfManySubjectsDoNotShutOutOneThatSendsAThousandEdits` shows the second case, and is expected to fail: with a heap of 40 MiB, after twelve floods, a subject that does not settle is refused at its 77th edit. The first case has no test.

## The attempt to break it

On real servers, a subject that had flooded two boards could still edit a third, also after a restart of all. Floods of 400 boards stopped at about four fifths of the pool, and another subject's edits were confirmed.
