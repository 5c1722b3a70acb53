# An hour under faults

The goal is one hour at half of Harborline's peak with faults throughout, in which no promise is broken and memory, disk use
and the p99 level off. Then all servers restart, and take edits again within 30 s. This is one run, of `d81ff28`.

| goal | | result |
| --- | --- | --- |
| 75,000 edits/s | **missed** | 40,000, on all 20,000 boards and 6,000 planners. These machines could not carry more with slack. |
| No wrong answer, and nothing confirmed lost | met | 146 million edits confirmed, through 51 faults and a power loss of all nine servers. |
| No promise of time broken | **missed** | A restarted server refuses edits for longer than REFUSALS_END allows. |
| Memory and disk level off | met | 0.8 GiB live after a collection of the old generation, up to 3.3 GiB resident, 4.0 GiB of disk. |
| The p99 levels off | **in part** | It does not drift, but after six of the faults some edits waited 12 to 35 s. |
| Edits within 30 s of a restart of all | **missed** | The first after 33 s, and the full rate after 47 s. |

![Waits, memory, disk and connections over the hour; faults are shaded](../images/soak.svg)

## How it was run

Nine servers with 4 cores and 16 GiB each, four load machines with 3 cores, and one core for the recorder; AMD EPYC, Java 25.
**The machines are virtual, and their network is tunnelled** through their own cores, with an MTU of 1,500. That took nearly a core
on each, and the floor for one edit was 14 ms. So the waits here tell of trends, and [performance.md](../../docs/performance.md) of speed.

In a rehearsal without faults, at `df84a0c`, the p99 was about 60 ms at 40,000 edits/s and over 100 ms at 60,000. At 75,000 the backlog grew, with the load
machines nearly out of CPU. Even at 40,000 they had little to spare: the generator's lateness was 11 to 43 ms at p99.

```sh
# On each server
./tessera server --name s1 --listen 10.0.0.1:7400 --data DIR --seeds $FIVE --secret-file F \
    --allow-plaintext
# On each load machine. The peak's shape, at 4/15 of its rate.
./tessera bench --url $URLS --secret-file F --run soak --parts 4 --part 1 --start-at $T --threads 2 \
    --set rate=40000 --set busiestRate=533 --set busyRate=27 \
    --set idle=0 --set warmup=20 --set seconds=3640 --set drain=60
# Beside it, from the third minute
./tessera torture load --urls $NAMED --secret-file F --seconds 3490 --rate 100 --boards 8 --seed 1 --out DIR
# Afterwards
./tessera verify --url http://10.0.0.1:7400 --secret-file F
./tessera torture check DIR --faults FILE
```

The recorder asks each server for all its replicas twice a second, which is too much at 10,000 each. It was built to ask every 15 s
instead (`Inspector.PERIOD_MS`). The first minute's waits are the doing of an earlier start of it, which starved a load machine.

Faults came about once a minute from the third on, to one server at a time. A power loss drops what was not synced.
Partitions were between servers, so clients still reached both sides. Servers s1, s7 and s9 were not restarted until the end, so that a leak would show.

| fault | times | longest wait until the next fault, s: least, median, most |
| --- | ---: | --- |
| Pause, for 3 to 20 s | 12 | 0.9 · 1.3 · 30 |
| Partition, for 10 or 20 s; one was one-way | 11 | 1.5 · 2.8 · 35 |
| 5% or 10% of its packets lost, for 15 or 20 s | 9 | 0.4 · 0.5 · 2.0 |
| Power loss, and a start 3 to 20 s later | 6 | 0.8 · 1.1 · 12 |
| SIGTERM, and a start at once | 6 | 0.8 · 1.8 · 22 |
| Disk capped at 3 MiB/s and 100 operations a second, for 20 s | 6 | 1.9 · 2.7 · 10 |
| Power loss and a wiped disk; ready 29 s after its start | 1 | 31 |

Two faults overlapped by accident. In minute 10, s9 was cut off while s8 was still catching up, so some boards rightly
had to wait. Restarts were given more room after that.

## The promises

The generator found no wrong answer. After the last restart each of its 20,000 boards was, call by call, what its answers imply, all
87,826 replicas had the same hashes, and `verify` agreed. Clients gave up on 949 edits during the hour and 45,351 around the last
restart, mostly as `overloaded`. The outcome of each was known, and none had been applied.

The recorder's 18 boards kept 27 of [the checks](../../testing/torture/promises.md), among them all six promises but the one that needs a disk swapped behind a partition
(CATCH_UP). That and eleven others were not exercised: MAJORITY_WORKS, and those that need an operator's commands or a dead directory.

**REFUSALS_END was broken**, 306 times. A server has 8 s from when it listens again. It listens within 3 s of its start,
but refuses as `catching_up` until it has read its log, for spells of up to 37 s in the report's examples. If it is counted as dead
until then, the same record passes, so there is no other cause.

## What levels off

| minutes | p50, ms | p99, ms | the median second's p99, ms | most live, GiB | most resident, GiB | most disk, GiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 to 10 | 20 | 5,997 | 79 | 1.52 | 2.88 | 4.03 |
| 10 to 20 | 23 | 5,243 | 96 | 1.79 | 3.06 | 4.05 |
| 20 to 30 | 22 | 5,898 | 113 | 1.74 | 3.07 | 4.02 |
| 30 to 40 | 22 | 1,286 | 100 | 1.83 | 3.13 | 4.06 |
| 40 to 50 | 24 | 350 | 106 | 1.82 | 3.23 | 4.03 |
| 50 to 60, before the last restart | 20 | 135 | 84 | 1.88 | 3.26 | 4.03 |

`tessera_live_bytes` includes old garbage, and so is a sawtooth. Its troughs, 24 to 31 minutes apart, were 826 and 847 MiB on s1, 826 and 830 on s7,
and 813 and 822 on s9. Two troughs each can't rule out a leak of under 1 MiB a minute. Resident memory rises in steps with
the heap, and on those three by at most 0.11 GiB in the last 20 minutes. The log reaches its budget in eight minutes, and stays there.

**Clients' connections do not level off.** Each fault drives them off one server, and few return: a session that has its two
connections keeps them, and lets servers forward. By minute 30, s1 had 4,000 where its share was 1,300, and over a third of all
watches. Whenever a fault then left a backlog, s1 refused 4,000 to 13,000 attempts a second as `overloaded` while the others
refused next to none (but for s6, in minute 10), and the client takes that reason as no cause to try elsewhere. A backlog took up to a minute to clear.

That is the likely cause of the longest waits, though no experiment has isolated it. In minute 43 a pause drove most clients off s1. It
refused nothing more, and in the 15 faults from then on no edit waited 3 s.

## Restarting all

All nine lost power at once, under the full load and with full logs, and were started a second later.

| seconds after their start | |
| --- | --- |
| 26 to 42 | Each has read its log. |
| 33 | The first edit is confirmed. |
| 47 | 40,000 are confirmed a second. The load had ended at 42. |
| 50 to 57 | Each is ready. |
| 77 | The backlog is gone. |

Reading the log is most of it. Alone, a server with a full log took 21 to 36 s, and all of it on one thread. In one start of 27 s, stack samples
showed about 12 s of scanning the 4 GiB to index it (`LogScanner`), and 15 s of replaying the boards one after another, with
small reads that it waits for (`StoredLedger.replay`).

The generator did not keep its pace meanwhile. With every server refusing, it fell up to 43 s behind, so the servers met
about 350,000 waiting edits rather than 1.3 million.
