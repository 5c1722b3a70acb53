# Moves when boards are late, or links are broken

**Decision:** a step of a move that a live server has taken is awaited instead of being repeated. Reminders go in rounds, lookups of one board are shared, and a late server gets fewer probes. After an abort, another member coordinates.
**Commits:** `37bae104`, `818d0fd1` and `b84f8d5e`. **Status:** still holds. All figures here are simulated; [one run on 99 machines](../runs/earlier-measurements.md#on-separate-one-core-machines) followed.

## The problem

After [a loss of power on 800 machines](../runs/one-core-recovery.md#what-800-machines-showed), the fleet stayed overloaded for as long as the load went on, and its counters pointed to traffic between unrelated servers.
A small simulated fleet shows the same if all moves go to other ports, few servers are keepers, and the machines are slower:

```sh
./tessera simulate starved --scene power --pipelined --far-moves 100 --fault-seconds 5 --every 10 \
  --metrics neighbours,votes_repeated_total,referrals_total,replicas_in_doubt \
  --servers 48 --keepers 6 --load 0.4 --cost 2.5 --seconds 80    # scene A
  --servers 72 --keepers 8 --load 0.3 --cost 3 --seconds 60      # scene B, in place of the line above
```

We counted each kind of request by its answer, for ten seconds of scene A. The cause was less the missing backoff, which we had blamed, than **timeouts that dropped the answers to work that was done anyway.**

- Of 21,000 reminders, 13,600 met their timeout of 1 s and were sent again. The deciders still multicast them: 24,000 multicasts, beside 51,000 for single-board edits.
- Of 6,800 requests for a vote, 3,900 met theirs. A late vote left a hold that blocked the board's other moves until a reminder got through.
- A third of the lookups timed out, so their answers never reached the cache.

## The changes

- **The deadline limits the search for a server, and the failure detector limits the wait** (`RequestForwarder`). A longer timeout for votes would have been simpler, but a move across a partition must still be aborted within 2 s.
- **One round of reminders for each decider** (`ReminderRound`, `ReminderSchedule`). With 20 holds and a decider that is cut off for 20 s, a board sent 5,460 reminders. It now sends at most 45.
  The first reminder is as early as before, and the answer "wait" causes no backoff, so failover is no slower.
- **Requests for one board share a lookup** (`LookupCoalescer`), and refusals check an excerpt against its keeper at most once a second, as they do a whole mirror.

| scene A, seeds 1 and 2 | before | after |
| --- | ---: | ---: |
| 30 s after the power returned: a server's reminders in 10 s | 533, 428 | 106, 180 |
| its referrals in 10 s | 219, 213 | 108, 112 |
| its replicas in doubt | 37, 16 | 1, 2 |
| 70 s after: its monitored neighbours (27 in the calm) | 42, 41 | 27, 26 |
| the fleet's backlog of edits | 55,400, 49,600, growing | 7,000, 1,600 |
| the last edit, after the load had stopped | over 60 s, 40 s | 0.2 s, 0.3 s |

## Probes

Scene B still collapsed. Nearly half of its datagrams went between servers that share no board, and most of those were heartbeats and probes. Each row adds to the one above, and ran once:

| scene B, 50 s after the power returned | backlog | suspicions in 10 s | datagrams between unrelated servers in 10 s |
| --- | ---: | ---: | ---: |
| the changes above | 98,000 | 3,170 | 469,000 |
| a suspect's heartbeats are not probes, so two late servers no longer answer each other's answers | 79,000 | 2,640 | 426,000 |
| heartbeats replace a link's probes while its round trip is long | 59,000 | 1,200 | 352,000 |
| not kept: the delay before a second member is monitored follows the time of recent first contacts | 62,000 | 2,230 | 354,000 |
| first contact repeats its probe once, and not nine times | 49,000 | 950 | 278,000 |
| not kept: a slow server does not look for a member that is not slow | 49,000 | 1,090 | 213,000 |
| not kept: no probes while this server has unread datagrams | 49,000 | 1,560 | 266,000 |

The adaptive delay also made no consistent difference on two seeds of a smaller scene. Later changes to the clients and to the gap between datagrams ended this collapse by themselves.
With those, the three changes that we kept left a backlog of 1,100 and 15,100 edits after 60 s, on two seeds, against 5,000 and 21,900 without them.
The longest waits in `--scene kill` and `pause` were 405 to 449 ms on three seeds, against 390 to 427 ms before any change of this entry.

## Broken links

In the calm, a few edits on the 800 machines had waited for up to 94 s. With `--scene links`, moves waited until the links were repaired whenever the coordinator reached no *working* member of the voter.
Three broken links are enough for that, because a member that has lost its sequencer refuses steps. Each try was aborted, and the client took the next one to the same server.

The server that has the client now gives the next try to another member (`CoordinatorRotation`). The turn passes on from the member that was chosen, even if another stood in for it. A `try` hint would not do, because the next answer on a busy board would send the client back.
With 40 broken links among 24 servers for 40 s, the longest wait fell from 33.5 s to 1.3 s. With 160 among 40 servers, edits still waited, and three boards had no two members that could talk.
We do not know that this was the cause on the real machines.

## What remains

- A call to an unrelated server still monitors it, at up to 14 datagrams a second, and after 40 ms without an answer it monitors a second member.
- A refusal does not say whether the route was stale, so one for a cached route still causes a lookup. Saying so needs a new wire format.
- A client that gives up on an attempt after 2 s resends it to another member, which runs the steps a second time.
