# The feed's cursor lists every board, and one replica judges each place

**Decision:** a cursor holds each board's name, era, `seq` and stage. Servers keep nothing for a consumer. A survey of heads only says where to look, and one replica both checks a place and reads the edits after it. The list of boards and search use the same survey.

## The problem

A consumer that stores its cursor with its rows must miss and repeat nothing, on thousands of boards that have no common order. A name and a `seq` do not identify a place: a purge and a new board of the same name, `accept-loss` and a restore all use the same numbers again for other edits. An earlier attempt ended with a wrong answer that was never fixed.

## The options

| Option | Result |
| --- | --- |
| One log of all changes | Not built. Every edit would pay for it, even with no consumer. |
| Cursors stored on servers | Not built. They would be lost or rolled back by just the events that they must survive. |
| Compare the cursor with surveyed heads, and then read the history | Rejected. The board can be replaced between the two steps, and its new edits would follow the old ones without a `jump`. |
| The heads are a hint, and the replica that reads also judges the era | Chosen. A stale head can delay an event, but cannot produce a wrong one. |

## Details that matter

- **An empty page needs a survey that began after the request.** Otherwise "nothing new" could predate an edit that the consumer has seen confirmed.
- **A keeper surveys only while it is asked,** every 25 to 500 ms by the fleet's size. At first each server that was asked made its own survey, which saved a hop and a failover. [Under load](../runs/readers-under-load.md) that cost too much, and one keeper now does it for its zone. Labels travel only when their digest changes.
- **A `jump` passes over the edits that a loss has renumbered.** They were applied under their old numbers, so a replay under the new ones gave another hash (seed 1004 of `FeedSwarmTest`). Most were passed over anyway, for want of a base before them. They are recognised by the step of one that follows them, which a backup keeps too.
- **`undeleted` follows the edits,** like `deleted`, because only the latest condition is known.
- **Search takes candidates from the survey, confirms them with default reads, and repeats until two rounds agree.** One round can see a moving ship twice or not at all.

`FeedSwarmTest` compares consumers with the simulator's reference under faults (`TrueFeeds`). Its first 100 seeds gave 7,125 edits, 248 creations, 315 deletions, 61 purges and 40 jumps.

## Measured

Five servers shared three cores, without the optimising compiler. Each board had three replicas and one call, and there was no other load. Times are over HTTP, in ms.

| | 10 boards | 3,000 boards | target |
| --- | --- | --- | --- |
| A page of the list | 11–38 | 7–46 | 200 |
| A search with one match | 38–44 | 178–202 | 1,500 |
| A search that matches every board | 47–83 | 224–289 | 1,500 |
| From a confirmed edit to a waiting consumer | 10–75 | 28–162 | 2,000 |
| Reading the whole feed from the start | 66–101 | 2,000–2,800 | |

The cursor of 3,000 boards had 8.9 kB. A command adds about a second, mostly to start Java. [The runs under load](../runs/readers-under-load.md) came later.
