# Figures of the manual for commits before the front log

Each section names the commit that it measures. [performance.md](../../docs/performance.md) has the current figures.

## Three servers with more cores

**Eight cores each carried 3.6 times the load of two, against a target of 3 times.** That is one run of `e0cb4d6d` at each size, with 3 s at each rate. The smaller one shared its machine with three light runs, which may flatter the ratio.

```sh
cores() { ./tessera bench --workload cores --set coresEach=$1 --set "ladder=$2" --threads $3 --set rungSeconds=3 --set warmup=22 --brief; }
cores 2 "25000 35000 40000 45000 50000 60000 70000" 6
cores 8 "60000 100000 120000 140000 160000 180000 200000" 8
```

| | 2 cores each | 8 cores each |
| --- | --- | --- |
| highest rate with a p50 under 100 ms | 50,000 | 180,000 |
| p50 and p99 at that rate, ms | 58; 268 | 51; 4,112 |
| highest rate with a p50 under 25 ms | 40,000 | 140,000 |

With eight cores the generator was 120 to 710 ms late at p99, so the tails cannot be compared. The limit program was not run on this rig.

## When a server fails

**Most limits were missed, on a starved host.** Commit `b0d79d21` ran once on a 32-core virtual machine, from which the host withheld 2 to 8 cores on average. No answer was wrong.
The first five rows come from scripts that are not in this repository, of which four ran at once, on eight cores each. The others are `./tessera bench --workload NAME`, and had a p99 of 0.6 s even before their fault.

| case | figure | limit |
| --- | --- | --- |
| five one-core servers, 940 edits/s: longest wait after a kill; at the return; after a pause | 0.55; 1.0; 0.58 s | 0.4 s |
| three two-core servers, 3,000 boards, 9,000 edits/s: longest wait after a pause | 1.1 s | 0.8 s |
| 110 boards with a short history: ready after a restart on four cores; on one | 5.1; 8.5 s | 3; 7 s |
| the same, after all three servers were killed: the backlog is gone | 12 s | 12 s |
| 45,000 idle boards: longest wait after a kill; ready after the restart | 0.09; 17 s | none; 20 s |
| `deaf`: longest wait | 10.4 s | 2 s |
| `wiped`: caught up; bystanders' p99 against the calm | 32 s; no calm to compare with | 60 s; 2 times |

On an undisturbed host, `flush` took 12.5 datagrams and 0.89 syncs a board at `f1a07c39`, against limits of 1. The other failure workloads have no current figure.
The journal has [a comparison with an older commit](../experiments/short-failovers.md#all-changes-together), and [those workloads' last runs](../runs/failures-of-scale.md).

## On separate one-core machines

**800 servers carried the peak, and then three times as much.** Quiet boards had a p50 of 9 ms and a p99 of 53, where two round trips and a sync took 4.8 and 11. Busy boards had 11 and 65, and moves 34 and 163.
That is one run of `561a1152` with [`bench/fleet`](../../bench/fleet.md), on 400 two-core virtual machines at MTU 1,500. Their traffic crossed software tunnels that use the same cores, and the machines differ in speed by up to a factor of two.
[The journal](../runs/where-the-time-goes.md) shows where the time went.

Faults were last injected among 468 one-core machines of that kind. **They confirmed every edit, but missed most limits on time,** which are in bold. No answer was wrong.

| | must hold | 468 servers, `42d141dc` |
| --- | --- | --- |
| edits a second; boards | | 87,750; 11,700 |
| time that the hypervisor withheld: mean and worst server | | 9%, 59% |
| one server loses power; pauses for 3 s: longest wait in the fleet | 1 s | **2.4; 1.1 s** |
| 1% of packets are lost: views | 0 | **271** |
| a zone is cut off; is healed: longest wait | 3 s | **4.3; 5.8 s** |
| a server restarts while that zone is away: boards that need an operator | 0 | 0 |
| its backlog is gone after | before the zone returns | **49 s, of 40** |
| all lose power: the backlog is gone after | 60 s | **150 s** |

The hosts decide much of this: some machine stood still for over 200 ms about every two seconds. After the loss of power, a few slow machines received more datagrams than they could read, and took up to two minutes to rejoin.
[The journal](../runs/full-size-again.md) has all runs, including those of 99 servers, and [simulations of 3,200](../runs/earlier-measurements.md#800-and-3200-simulated-one-core-machines).

## An hour under faults

The goal is an hour at half the peak with a fault about every minute, in which no promise is broken and memory, disk use and the p99 level off. After it, all servers restart and must take edits within 30 s.
The only such run was of an older version, `d81ff28`, on nine four-core virtual machines at 40,000 edits a second. No answer was wrong, no confirmed edit was lost, and memory and disk use levelled off.
**It missed the rate and the limits on time:** some edits waited 35 s after a fault, and the first edit after the restart took 33 s. [The journal](../runs/an-hour-under-faults.md) has the commands and the report.

## Beside its peers

Three servers with default settings share a 32-core virtual machine, and take writes of 150 bytes with three replicas. One client drives every system.
[The harness's page](../../bench/peers/README.md) has the method and everybody's settings. Tessera does more for a write than the library does: JSON, tokens, encryption, a real application, hashes and snapshots.

```sh
bench/peers/run SYSTEM GROUPS -Dwarmup=20 -Dstep=2
```

Each row is one run, and Tessera's are of `6af11cff`, whose default was four lanes on loopback. Today's is two, and has not been compared. **The host was short of processors in all but one,** as the last column shows. Above about 30 s the latencies say little, and the peaks are too low.

| system | groups | writes/s, p99 within 10 ms | within 50 ms | peak | CPU there, µs a write | slowest group after a kill, s | processor time withheld, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Tessera | 200 | 2,000 | 75,000 | 201,000 | 56 | 0.40 | 593 |
| SOFAJRaft, shared log | 200 | none | 2,000 | 50,000 | 316 | 3.14 | 390 |
| Tessera | 1 | 50,000 | 100,000 | 109,000 | 34 | 0.05 | 8 |
| SOFAJRaft | 1 | 20,000 | 150,000 | 380,000 | 15 | 1.38 | 93 |

On a quiet host, SOFAJRaft with 200 groups held 15,000 to 20,000 writes a second within 10 ms, and peaked at 90,000 to 150,000. Those are the fair figures to compare with.

| goal | outcome |
| --- | --- |
| 200 groups: five times SOFAJRaft's rate within 10 ms | not shown |
| 200 groups: twice its peak | not shown: 1.3 times its best on a quiet host |
| one group: level with it | missed: under a third of its peak |

[The journal](../runs/earlier-measurements.md#side-by-side) compares an earlier version with Ratis, etcd and JGroups too.
