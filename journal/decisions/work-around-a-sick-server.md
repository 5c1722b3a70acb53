# Working around a sick server

**Decision:** Clients avoid a server that talks but is slow to listen, a server with late syncs declares itself slow, and neither a slow member nor a broken link holds up a change of roster. **Status:** still holds.

## The problem

A sick server [gave up its tokens](slow-servers.md), but its clients stayed: any message ended their suspicion, and its watches kept sending messages. A disk that took under a second never counted.

One of six one-core servers was unwell for 16 s, on a quiet 32-core machine. These are the longest waits in ms, in the first 6 s and afterwards. Each column is one run, with the Java client.

| fault | before | clients avoid it | a late disk is slow | both |
| --- | --- | --- | --- | --- |
| 400 ms more in a sync | 419, 419 | 362, 321 | **80, 28** | 321, 206 |
| 500 ms more in a round trip | 1,634, 1,018 | 2,070, **22** | 1,328, 1,018 | 1,146, 312 |
| 20% loss | 1,683, 2,132 | **616, 213** | 2,132, 2,471 | 989, 114 |
| 1.5 Mbit/s inbound | 13,325, 9,074 | **2,701, 33** | 12,194, 9,074 | 1,894, 432 |

The last run had a worse p99 in all phases, and we did not find out why.

## Clients

A request that has waited 150 ms causes a ping, which the gateway answers by itself. If other messages keep coming and the pong does not, the server is avoided for 10 s (`PongTimer`).

- **The pong must be overtaken.** The first trial took any late pong. A pause of 200 ms would then have moved every watch, where today the clients simply return.
- **The ping has its own `ref`.** We first timed the pings that a silence causes. Their pongs cannot be told apart, so a stream of late pongs looked prompt.
- **The other servers must be prompt.** Without that rule, which came after the table, a saturated fleet did worse in two runs of three. One of two mass reconnections also took 3.9 s, against 0.9 to 1.0 s.
- **At most a third are avoided,** or one in the TypeScript client, and none behind an upload of over 4 kB. The client's own link may be the cause.

## Disks

The first rule was a mean age of the oldest write of 12 ms, and four times the neighbours'. It fired 14 times in three runs on healthy disks, whose writer threads were waiting for a core. One slow sync would have been enough for it too.
Writes must now be late for 40% of the last second, beyond four times the delay of the server's own ticks.

## The boards that waited out a whole fault

We suspected `Reconfiguration.dueRoster`, which counts a slow member as ready. The cause is one step later. A view that removes one of four members needs three of the former roster, and it left the leaver out if the three that stay were present.
So the slow member had to flush before anything was delivered. The leaver now stays in that view, as it already did beside a full disk. To postpone the change instead would have stopped a drain for as long as any member is slow.
A test in `RosterChangeTest` had used that very stall to set its scene. It now stalls a disk that is not yet known to be slow, and its former scene has become `aLeaverStandsInForASlowMemberInTheViewThatRemovesIt`.
 We have no trace of the two original boards, of which one was moving.

## One broken link

Only the sequencer admits a server. One that could not reach it stayed `catching_up`, and a drain stood still, for as long as the link was broken.

| option | why not |
| --- | --- |
| Another member coordinates the view. | The token would return to the preferred sequencer, which would evict the newcomer again. |
| Each member's status says whom it reaches. | Every suspicion would send a status for each of thousands of groups. |
| **Heartbeats name up to three hosts that their sender misses.** | Chosen. The token goes to a member that reaches strictly more of the group, and stays there. |

The first form listed any host that was not steady, which kept tokens from returning after every short fault. It now lists those that were missed for 12 s, have never been met, or are heard very late.

It acts when the sequencer finds the server gone, after 15 s, which needs no new timer. It does nothing in an outage of more than three hosts.
