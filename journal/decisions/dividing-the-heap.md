# Dividing the heap once

**Decision:** `HeapShare` lists the shares of the heap. The boards' two pools are common to all lanes, the small budgets are split evenly, and the clients' budgets shrink as the pools fill.
**Commit:** board: divide the heap in one place, and pool the boards' shares over the lanes.

## The problem

Each limit was a fraction of the heap that its own class had chosen, and together they came to more than 1.2 heaps. With a set for each lane, five lanes would have been allowed about five heaps.

## The options

| option | finding |
| --- | --- |
| Give each lane a fixed part of every limit. | A board could take only one lane's part, and a server would be full as soon as its fullest lane was. An old folder has all its boards on one lane, and might not open. |
| Lower the fixed shares until they add up. | Either the boards lose capacity, or the clients lose three quarters of their budgets even on an empty server. |
| Let lanes report their use to each other by messages. | A lane reads no messages during a turn or during recovery, so every lane could spend the same room. |
| **Keep common counts, and make the clients' shares elastic.** | A server holds as many boards as before, and clients notice nothing until boards take a third of the heap. |

Only the last was built. A lane publishes a count when it has changed by a 65,536th of the heap, so that lanes do not contend at each edit.
The core still has no threads or locks: it is given the table of counts, which is a plain map in the simulator. A subject's share of outcomes is counted in the same way, or a flood would get it once on each lane.

## What is still not exact

- Lanes check for room and then take it without a lock, so each can pass the ceiling by one message or snapshot.
- Boards may overrun their pools up to the ceiling, and connections have small allowances beyond their budgets. If all of that happened at once, it would still exceed the heap.
- Copies of large states were not counted at all, which [ran a server out of memory](../bugs/lanes-each-take-the-whole-heap.md).
- Admission is fair within each lane, and not across a server.
