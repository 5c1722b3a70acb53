# Edits through several members at once outgrew the heap

## How it showed

A writer sent three small patches of `copy` operations to each of 30 `json` boards, one through each member. All were confirmed, and the boards counted 956 MB in heaps of 400 MiB. A member then ran out of memory at its restart.

## Cause

Each member gave all of the free room to its own edits in flight. And each bounded a copy by the size that it knew, though the other members' copies came first and multiplied it.

## Fix

A board with edits in flight leaves the other members their share of the room. Once the copies in flight may more than triple a board, it is assumed to reach the largest size, and only as many boards as then fit may be in that state at once.

## Test

`BoardMemoryTest.editsInFlightLeaveTheOtherMembersTheirShareOfTheRoomAndSmallEditsGoOn` and `boardsTakeTurnsAtEditsThatMultiplyTheirSize`.

## Cost

Large edits are refused as `overloaded` sooner. Through one server, only one board of three replicas may have several copies in flight with 400 MiB, and nine with 4 GiB.

## What is left

A server may always accept one edit that fits, and knows nothing of boards that it does not hold. So many servers can spend a common member's room at the same moment. Single copies can still double what other members add meanwhile.
A fix needs room that is leased to each server. `BoardMemoryTest.manyServersDoNotSpendOneReportOfACommonMemberAtOnce` is expected to fail.
