# What the gateway costs an edit

**Decision:** Short frames and plain writes bypass Netty's buffers, and the rest stays on Netty and epoll. The gateway's CPU fell by 12 to 16%, and its garbage by a third. The aim was to halve both, and it was missed.
**Commits:** `a0f867d8` to `4906ec66`. **Status:** still holds.

## The roofline

An edit needs one read, one write for its answer, and about 0.6 writes for watchers. A planner sends 25 edits a second, so these have nothing to share a call with.
Over loopback a write also runs the receiver's TCP. The kernel takes 26 of the gateway's 51 µs, so even a gateway whose own code was free would only just halve it.

## Nine servers

`./tessera bench --workload capacity --set seconds=15` ran three times with and without the changes, in turn, on 32 cores with one lane a server. Figures are medians of five seconds.
The last two rows were switched on in the seconds between, in the same runs. The host withheld 120, 9 and 1 s from the runs before, and 26, 6 and 1 s from those after, so the third pair says most.

| | gateway, µs an edit | of that, user time | thousands of edits/s | p99, ms |
| --- | --- | --- | --- | --- |
| before | 57.0 · 57.8 · 50.9 | 26.9 · 27.9 · 23.8 | 74 · 74 · 93 | 231 · 182 · 119 |
| after, with events that wait up to 16 ms | 49.2 · 48.6 · 46.3 | 22.0 · 21.5 · 19.0 | 85 · 86 · 96 | 145 · 126 · 141 |
| the same without `ShortFrameReader` and direct writes | 53.0 · 52.4 · 48.8 | 25.9 · 25.1 · 22.6 | 81 · 87 · 97 | 148 · 124 · 140 |
| **after, with events that wait 4 ms** | 48.7 · 48.7 · 45.0 | 20.8 · 20.7 · 18.9 | 84 · 88 · 100 | 130 · 140 · 159 |

The two bypasses gain 2.5 to 3.8 µs together. Names encoded beforehand, fewer objects and fewer look-ups on the lane were not timed one by one.
The lanes were saturated in every run. The rates' ranges overlap, and the p99 was worse in the quietest pair.

## The gateway alone

A stub stood in for the lane, with 667 connections, 12,000 edits a second and one watcher for each edit. The variants ran side by side on a busy machine, and changed cores between three runs.

| | user µs | kernel µs | bytes |
| --- | --- | --- | ---: |
| before | 18.8 · 18.2 · 17.8 | 24.8 · 23.9 · 24.7 | 2,340 |
| before, on Netty's io_uring with a ring of buffers | 19.8 · 19.4 · 19.5 | 24.5 · 23.9 · 24.1 | 2,495 |
| after | 14.7 · 14.6 · 14.4 | 26.3 · 24.9 · 25.0 | 1,517 |

## What failed

- **io_uring** saves only the entries into the kernel, and the time is in TCP. The trial changed three lines, and was not committed.
- **Events that wait 16 ms near saturation** saved 2 to 7 µs with the stub, and nothing on nine servers. It is in `4906ec66`, and was removed.
- **A reused receive buffer** (`119345ac`) and **scanning strings by the word** (`a0f867d8`) did not show in a profile, and were removed. Parsing an edit takes 1.4 µs in a loop either way, and 0.9 with the JVM's own compiler options.
- We had guessed that admission and routing were a tenth of the lane. Their own code and the watches' is 6%, and no method has 1%.

At 3,300 edits a second the gateway alone took 78 µs an edit, before and after, because it sleeps and is woken for nearly every message. We found no way to shorten that without polling, and did not measure a median edit again.
