# Admission control under overload

**Decision:** Excess edits wait in a queue at the server that received them, where they can still be refused. If that
queue stays long for over a second, the server refuses edits, first those of the users who fill it. **Commit:**
`5d57b2a`, then `a704b52`. **Status:** superseded by [admission.md](../decisions/admission.md).

**The problem.** One event-loop iteration (*turn*) admitted up to 512 client requests but read only 256 datagrams, so
new edits crowded out the replication of edits that were already admitted. The excess piled up inside the cluster, where
it can no longer be refused and looks like a server failure. With `bench/undefended/no-admission.patch`, each server had
about 20,000 edits in flight two seconds into a surge, and then views began to change.

## Options

- **A fixed limit on edits in flight.** Edits on sick boards would use it up. Kept only as a backstop (`InFlightLimiter`):
  a board counts for an eighth of it at most, and one prompt answer opens it.
- **CoDel as published**, which acts after 100 ms. It would refuse for every pause and failover. Not built. We ask
  that the queue stand for five intervals of 250 ms, hold 750 ms of work, and not be shrinking (`OverloadDetector`).
- **A queue for each subject.** Every edit of a calm server would pay for it. Not built. Subjects are counted only
  while the queue is long (`FairEditQueue`, `SubjectQuotas`).

## What the runs showed

`./tessera bench --workload overload`: three servers on one core each, on a shared machine. Each row is one run.
The two p99 are from the surge's third second.

| | best rate | confirmed | refusals' p99 | modest p99 | views | recovery |
| --- | --- | --- | --- | --- | --- | --- |
| undefended | 44,700/s | 23% | 11.7 s | for ever | 9,263 | not in 10 s |
| first version | 59,400/s | 63% | 31 ms | 1,106 ms | 0 | 1 s |
| with `FairEditQueue`, refusals before any bookkeeping, and a gateway beat of 10 ms | 58,800/s | 65% | 164 ms | 5,276 ms | 0 | 2 s |
| with `FollowerThrottle` | 71,900/s | 78% | 35 ms | 354 ms | 0 | 2 s |
| the same with a beat of 20 ms, not kept | 72,900/s | 51% | 1,024 ms | 19.8 s | 0 | 3 s |
| as it stands: the queue must also be long | 64,700/s | 71% | 47 ms | 971 ms | 0 | 2 s |

Four more runs are left out: in three the generator was seconds late (they confirmed 69 to 88%, with no view change),
and in one the warm-up was too short to find the best rate.

- With 256 edits a turn, a server had 2,000 to 3,000 in flight. At 64 it has mostly some hundreds.
- The third row ran at over 90% for two seconds. Then one server fell behind as a follower and was called slow, and the
  others had its work too. We suspect its compiler. Hence the `FollowerThrottle`; no server was slow in the seconds that we
  looked at afterwards, but no run shows the brake to be the reason.
- We took the first second's unfairness to be harmless. Modest planners keep their edits in order, and took four more
  seconds to work off what it left them. Hence `FairEditQueue`.

## Not solved

**It misses 80% on one core.** There a refusal, which has to be read and parsed, takes its time from the protocol's
thread, and there are three for each edit confirmed. Servers with a core for the gateway should do better; that has not
been measured.

**The first two seconds** are slow: refusals take about one, and the rate is near half. In the run with 20 ms the
clients then found servers silent, resent 11 million times, and some modest edits waited until the surge ended. We don't
know why, nor that the beat was the cause.

**A failover that saturates a server is overload.** We paused one of the three for 3 s at 25,000 edits/s, and the other
two were at the end of their cores for six seconds or more. Undefended, the gateways refused nothing and the longest
wait was 8.0 s. Defended, they refused 20,000 attempts and it was 4.4 s. We then asked that the queue be long too,
expecting that to end the refusals. It did not: 74,000, and 7.0 s.
