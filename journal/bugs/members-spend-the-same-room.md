# Edits through several members at once outgrew the heap

## How it showed

A writer sent three small patches of `copy` operations to each of 30 `json` boards, one through each member. All were confirmed, and the boards counted 956 MB in heaps of 400 MiB. A member then ran out of memory at its restart.

Found by a reviewer who tried to break [an earlier fix](boards-outgrow-the-heap.md#the-attempt-to-break-it).

## Cause

Each member gave all of the free room to its own edits in flight. And each bounded a copy by the size that it knew, though the other members' copies came first and multiplied it.

## Fix

A board with edits in flight leaves the other members their share of the room. Once the copies in flight may more than triple a board, it is assumed to reach the largest size, and only as many boards as then fit may be in that state at once.

Servers that share no board could still spend one report of a common member at the same moment. That member now [waits for memory](boards-outgrow-the-heap.md#fix) instead of delivering what does not fit.

## Test

`BoardMemoryTest.editsInFlightLeaveTheOtherMembersTheirShareOfTheRoomAndSmallEditsGoOn` and `boardsTakeTurnsAtEditsThatMultiplyTheirSize`.
`BoardMemoryTest.manyServersThatSpendOneReportDoNotOverfillTheCommonMember` and `SmallHeapTest.manyServersThatSpendOneReportAtOnceDoNotOverfillTheirCommonMember`.
The first replaces an expected failure that wanted servers to refuse edits of which they cannot know that others are accepting the like. It now limits what the common member takes in.

## Cost

Large edits are refused as `overloaded` sooner. Through one server, only one board of three replicas may have several copies in flight with 400 MiB, and nine with 4 GiB.
