# Boards outgrew the heap, at once or at the next restart

## How it showed

A planner filled 30 boards, and their servers died. `json` boards that were grown by `copy` took 19 MiB while they ran, and more than the heap after a restart.

Once growth was limited, boards could still outgrow the heap of a member that was down, which then ran out of memory on its return, and at each restart.

Found by the review of `c04ea8f6`.

## Cause

Each board was limited, and their sum was not. A copy shares its original's memory until the document is parsed again. A server that is down reports no room, and a replica applied whatever its group had accepted.

## Fix

A state estimates what it would take after a restore, and bounds what an edit can add (`SizedState`). `BoardMemory` allows two fifths of the heap for all states. Edits in flight reserve their bound. An edit that may grow a board needs room on every member, and must leave an eighth of the board's size free. A new board and a move wait for room, and the log says so. A move that restores redundancy may go on up to half of the heap. No app rejects anything that it accepted before.

Each server also guards its own heap, whatever the others have accepted. A replica does not deliver a message, or install a snapshot, that would take the boards beyond three fifths of the heap (`MemoryWait`, `DeliveryMemory`).
It tells its peers, which treat it as a member with a full disk and no longer limit the board by its report. `tessera status` lists the board as `short_of_memory`. The replica goes on within a second of there being room.

## Test

`BoardMemoryTest.boardsStopGrowingBeforeTheHeapIsFullAndSmallOnesGoOn` and those after it; `SmallHeapTest`; `MoveToSmallHeapTest`; `JsonAppTest.copiesCountAsTheMemoryThatTheyTakeAfterARestore`.

In `SmallHeapTest`, `aBoardDoesNotOutgrowTheHeapOfAMemberThatIsDown` and the tests after it cover the wait: for messages, snapshots and outcomes, across restarts, and until a deletion or a larger heap ends it.

## Cost

The server that takes an edit parses it once more. One full member stops the growth of all its boards, and a drain waits while the new member is full, [unless another has room](full-heaps-are-chosen.md). A server whose boards already take over two fifths of its heap refuses their growth after the upgrade. A `copy` needs room for twice its document.

A replica that waits gives its board no redundancy for new edits, and a restarted server is not ready while one does. It keeps the state that it has, so its server may be full, which stops the growth of the other boards there until the operator moves the board or raises the heap.
If a majority waits, the board refuses edits until then. Followers no longer defer the edits of `json` boards. A member's status has one more flag on the wire.

## What is left

A replica's own checkpoint is restored whatever it takes, so a server [refuses to start](restart-with-a-smaller-heap.md) with a much smaller heap than its boards have filled. A `PUT` that waits for room is not told why. The size of a user's state is a guess from its JSON, and any edit of it counts as growth.

## The attempt to break it

Copies through all members at once [broke it](members-spend-the-same-room.md), and so did [restores and waiting boards](restores-and-foundings-outside-the-account.md). `bench --scale 0.2` with the default heaps met no refusal, and used a third of the room for states.

The wait broke in two ways: [a restart after boards had shrunk](restart-with-shrunken-boards.md), and [the deletion of a board whose majority waits](waiting-board-cannot-be-deleted.md).
A drain ends while a replica waits, whether it is of that server or of another (`SmallHeapTest.aDrainEndsAlthoughAReplicaWaitsForMemory`), and a user's board waits as the others do (`BoardMemoryTest`).
Waits were also injected at random into 500 seeds. Six failed because a wait aborted a move while the simulator knew of no fault. In one a group forked, after the simulator had woken two replaced processes of a roster of three, which is beyond what the system assumes.
