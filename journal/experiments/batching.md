# Batching by how busy the core is

Servers with several cores now [wait less](default-settings.md#pacing).

**Decision:** One `BatchingPolicy` sets the pacing of threads, the gap between a link's datagrams and the batching of events, from the utilisation of the protocol thread and of the processors. **Commit:** admission: replace the load heuristics with one fair queue and one batching policy in the core. **Status:** still holds, and a link's gap now also [grows with its round trip](goodput.md).

## The problem

On 99 one-core machines the cores were 98% busy, and yet nothing batched. [Thread pacing](beat.md) began at 14,000 inputs a second and
[link gaps](datagram-budget.md) at 5,000 datagrams, but such a machine is full at about 3,200. The protocol thread itself took only 15 to 18% of
the core. The rest went to packets in the kernel, to wake-ups, and to time that the host took away.

## Options

| Option | Verdict |
| --- | --- |
| Lower both thresholds on one core. | The right figure depends on the machine, which is how the old ones came to be wrong. |
| Use only the protocol thread's utilisation. | It does not see the other four fifths of the core. |
| Use the process's CPU time. | It misses interrupts and stolen time. We use it where the machine has several cores, which other tenants may share. |
| Use `/proc/stat` on a machine with one core. | **Chosen** (`ProcessorTime`). |
| Pace whenever the core is busy. | A paced thread wakes even when nothing has arrived, at 140 µs each time. So pacing applies only while an interval collects several inputs, and the gateway is judged separately. |

## The numbers

These are from `./tessera simulate starved --pipelined` with 30 servers, one of which leads a board at 2,000 edits a second. Each row is the first five seconds of
one seed, so the p99 mostly shows how soon that server adapts. We ran them before the simulator had the real client.

| longest interval | longest gap | ramp of utilisation | mean and highest busy, % | p50, ms | p99, ms | suspicions |
| --- | --- | --- | --- | ---: | ---: | ---: |
| the old rules | | | 87, 99 | 6 | 3,448 | 212 |
| 1 ms | 3 ms | 60 to 90% | 81, 100 | 5 | 2,972 | 0 |
| 2 ms | none | 60 to 90% | 77, 95 | 6 | 745 | 0 |
| 2 ms | 3 ms | 60 to 90% | 77, 93 | 6 | 660 | 0 |
| 2 ms | 6 ms | 60 to 90% | 77, 90 | 7 | 577 | 0 |
| 3 ms | 3 ms | 60 to 90% | 74, 89 | 7 | 580 | 0 |
| 3 ms | 6 ms | 60 to 90% | 74, 87 | 7 | 373 | 0 |
| 4 ms | 4 ms | 60 to 90% | 72, 86 | 8 | 243 | 0 |
| 2 ms | 3 ms | 45 to 80% | 70, 92 | 8 | 31 | 0 |

The interval matters more than the gap, and an early start matters most. We chose 3 ms, 5 ms and 45 to 80%. The price is a few milliseconds at the median. Real machines [later moved the ramp](../runs/one-core-recovery.md) to between 35 and 85%.

With spare cores the processors stay below 45%, and the interval is the old one: 0.4 to 1 ms by the protocol thread's utilisation. It begins at 5.6 inputs for each
interval, which is the old 14,000 a second at 0.4 ms.

## What we left alone

The [log's rest](../decisions/resting-log.md) protects a disk from too many interrupts, and was needed on a machine that was half idle, so utilisation is the wrong signal for it.
Paced turns already limit a busy core to one sync for each interval.
