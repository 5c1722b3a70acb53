# A write that is given up ends the era

**Decision:** A replica without its last write is not intact. A board that has a majority only with such replicas gets a new era through the ordinary `accept-loss`, which the server gives by itself. **Status:** holds.

## The problem

`give-up-last-write` may lose confirmed edits, and later edits [took their numbers](../bugs/a-given-up-write-reuses-a-seq.md). The command is given to a stopped server, which cannot reach the directory that issues eras.

## The options

| option | why not |
| --- | --- |
| The replica votes as before, and the board makes its `seq` jump. | Not built. Eras also guard moves, dedup tables, histories and backups, and all of that would need a second trigger. |
| The operator runs `accept-loss` afterwards. | It is the same decision twice, and the documented procedure would end in a wait. |
| **The server runs `accept-loss`, and names nobody as lost.** | |

So no quorum rule, message or stored layout is new. The replica's state says that its proof is in no place, as for an old disk, and its status is `write_given_up`. Because nobody is named, every member must answer, and the era goes on from the best of all logs. A board whose intact replicas suffice repairs the other, and keeps its era.

The directory is treated alike, since it could otherwise give a board's number out twice. It need not wait for `unlisted-servers`: a server that joined in the lost write can have been given no board, because that would have taken a later write.

## What went wrong first

Of 400 random seeds with unreadable writes, three stayed stalled. Several servers ask for the era, and one of them surveyed between its issue and its beginning. It issued a second one, which froze the first. Now an era is not issued again on the same terms while a replica with a given-up write waits for it, and a server goes on asking for as long as it has a replica that awaits an era.

A guess that they came from a second give-up, in an image that was not taken back, was wrong. That gap was real, though, and is closed too.

## What it costs

- All that [an accepted loss](../../docs/recovery.md#accepting-a-loss) costs, even if the write was torn and held nothing: `seq` jumps, and edits without `at` are refused for six minutes.
- A board of five with one server down used to go on. It now waits for that server, or for an `accept-loss` that names it. So does a board whose app has undeclared versions, for `--unsafe-versions`.
