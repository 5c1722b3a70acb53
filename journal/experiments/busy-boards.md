# Busy boards share out their clients, and reserve their servers

**Decision:** Above 1,000 messages a second, a board's `try` hints spread its clients over its members, and those servers pass their other tokens away.
Replicas did not move for load, until [a later change](placement-by-load.md). **Commit:** "routing: spread a busy board's clients over its members, and keep other tokens off them". **Status:** still holds.

## The problem

On one-core machines a packet costs 100 to 200 µs. Every hint named the sequencer, so all 100 planners of a board with 2,000 edits a second used one server, and
their packets filled its core. That server also ordered its usual share of quiet boards, whose clients waited in the same queues.

## Options

The figures are from `simulate starved --scene calm --pipelined --watchers 11 --servers 48 --cost 0.7`, seed 1, in the second five seconds. Each client followed
its own hints, and busy boards were watched at followers. At the full cost the whole fleet was saturated before any of these changes, which hid the differences.

| variant | busiest core | p99, all edits | p99, quiet boards | datagrams a second for each server |
| --- | --- | --- | --- | --- |
| before | 100% | 82 ms | 39 ms | 2,460 |
| events in batches | 100% | 101 ms | 51 ms | 2,459 |
| batches, and other tokens leave | 100% | 101 ms | 6 ms | 2,479 |
| batches, and clients spread | 98% | 14 ms | 8 ms | 2,496 |
| **all three** | 98% | 13 ms | 5 ms | 2,524 |
| all three, with clients at followers only | 99% | 13 ms | 5 ms | 2,534 |
| all three, from 600 messages a second | 98% | 13 ms | 5 ms | 2,620 |

- **Spreading** gives most of the gain. The assignment is a rendezvous hash of the client's name, so members agree without talking, and a client has one server.
- **Members measure the rate separately,** so a single threshold would let two of them pass a client back and forth. Instead they send clients away above
  1,000 a second, send them back below 500, and give no hint in between.
- **Batches showed no gain here.** The model merges the packets that wait on one connection, so a saturated server batches anyway. We kept them by arithmetic alone:
  the gateway's rounds of 3 ms allow over 200 packets a second for each watcher, and batches of 20 ms allow 50. They delay a busy board's watchers by 10 ms on average.
- **Moving replicas by load was not built.** The directory would need rate reports, and clearing a server of 100 quiet replicas takes 200 view changes and
  100 state transfers, on the servers that have least time and in the middle of the peak. Passing the tokens takes one message each, works within two seconds, and already
  brought the quiet boards' p99 to 5 ms. The quiet replicas remain, but only as followers without clients.

## Measured again, after the datagrams were halved

With the real client, the new admission control and thrifty quorums, the gain is smaller, because no server is saturated. It is mostly headroom on the
busiest core. These runs used `simulate starved --pipelined --servers 36 --seconds 10`, and show the second five seconds.

| cost, seed | variant | busiest core | p99 quiet / busy / moves | datagrams for each edit |
| --- | --- | --- | --- | --- |
| 1, seed 1 | off | 80% | 17 / 23 / 53 ms | 5.0 |
| | on | 70% | 17 / 24 / 50 ms | 5.2 |
| 1, seed 2 | off | 79% | 19 / 26 / 55 ms | 5.0 |
| | on | 72% | 16 / 29 / 53 ms | 5.2 |
| 1.5, seed 1 | off | 98% | 27 / 34 / 81 ms | 4.8 |
| | on | 85% | 23 / 34 / 74 ms | 4.9 |
| | on, and `ThriftyQuorum` asks reserved servers last | 84% | 23 / 35 / 72 ms | 4.8 |

The last variant gained too little to keep.

## Limits

Two heavy boards may still share a server, and nothing separated them until [boards were placed by load](placement-by-load.md). The thresholds are rates and not shares of a core, so a fast machine also spreads
a heavy board's clients, and those at followers pay one more hop.

## Review

An independent review read the batching of events and the hints, and found no defect. It did not read the balancing of tokens.

## Removed: keeping boards off the directory's members

Commit `3296c53` also kept other boards off the directory's members once the fleet had 40 servers for each. Commit `b6003ef` removed that, with its test.
The test failed on about a fifth of the seeds, because the rule did not empty those servers. Worse, placement runs inside the directory's state machine,
so a large fleet's existing log would have replayed with different rosters. Any later attempt must take effect through an edit in that log.
