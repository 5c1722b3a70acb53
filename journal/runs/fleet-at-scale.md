# How a server's costs grow with the fleet, up to 3,200 servers

**Decision:** A second, parallel simulator runs the production code on up to 3,200 servers, to test that a server's cost
does not depend on the fleet's size. The average cost is flat from 200 servers on, but some worst cases still grow.
**Commit:** `4d1482d`, then `4a9766b`. **Status:** still holds.

**Problem.** The design says that a server's cost depends on its own boards and not on the size of the fleet, but
nothing larger than a few dozen servers had ever run. The [fault simulator](../decisions/simulator.md) cannot run a large fleet: it
checks every promise after every event, on one thread, and models a connection for each pair of servers.

## A second, blunter simulator

`./tessera simulate fleet` runs the production `Node`, encryption and log included, in ticks of 250 µs. A
datagram arrives in the next tick, so a tick's turns can run in parallel and the threads change no figure.
Servers join, and boards are made, by ordinary requests; every server keeps its own mirror or excerpt, and has one core's budget of datagrams. Each has its
share of Harborline's peak: 25 boards, 187.5 edits/s, and their watchers. The Zipf curve is the reference's,
averaged over runs of ranks, since one drawn anew for 1,250 boards would have another shape.

The checks are linear. Every edit is made so that it must apply, and is sent until it is confirmed. A board's
confirmed `seq`s must have no gap or repeat, each watcher must see those same edits in order, and the
replicas that live must end at that `seq` with one hash.

Not modelled: a turn takes no processor time, a board has 10 calls and not 50 to 200, and the phases (2 s
each, and the 3 s pause) end before a dead server is dropped from views, reported or replaced.

## Results

![Sixteen figures against the size of the fleet](fleet-at-scale/fleet.svg)

| per server: mean / worst | 50 | 200 | 800 | 3,200 |
| --- | --- | --- | --- | --- |
| edits a second, in all | 9,375 | 37,500 | 150,000 | 600,000 |
| datagrams sent a second, calm | 2,409 / 4,363 | 2,553 / 4,652 | 2,558 / 5,576 | 2,573 / 6,871 |
| received | 2,409 / 3,708 | 2,552 / 3,876 | 2,558 / 4,722 | 2,573 / 5,286 |
| syncs a second, calm | 722 / 1,402 | 726 / 1,428 | 721 / 1,505 | 722 / 1,536 |
| neighbours | 24 / 25 | 27 / 29 | 28 / 29 | 28 / 29 |
| servers monitored, calm | 28 / 47 | 35 / 90 | 35 / 88 | 37 / 158 |
| sessions in use, at the end | 35 / 47 | 51 / 115 | 51 / 130 | 54 / 181 |
| sessions dormant, at the end | 13 / 19 | 74 / 148 | 134 / 735 | 149 / 3,097 |
| handshakes a second, calm | 2 / 6 | 11 / 42 | 15 / 86 | 16 / 116 |
| lookups at a keeper a second, calm | 0 / 0 | 4 / 30 | 6 / 32 | 6 / 36 |
| MiB but for the directory | 2.1 / 2.3 | 2.1 / 2.9 | 2.1 / 3.3 | 2.1 / 7.2 |
| MiB for the directory | 0.8 / 1.6 | 1.2 / 6.5 | 1.2 / 26.2 | 1.2 / 104.9 |
| MiB of the largest excerpt | none | 0.16 | 0.17 | 0.18 |
| p99 in the calm, ms: one board, move, far move | 3, 7, 7 | 4, 12, 12 | 4, 12, 14 | 4, 12, 14 |
| longest wait, ms: pause, death, zone | 376, 394, 901 | 398, 377, 902 | 390, 370, 914 | 388, 357, 907 |
| requests to the directory, any phase | 0 | 0 | 0 | 0 |
| new views outside the victims' groups | 0 | 0 | 0 | 0 |

The 900 ms of a zone are the clients': one spends 300 ms on each silent server, and a roster of seven can
start with three of the lost zone. Each run's figures are in [`fleet-at-scale/`](fleet-at-scale).

At 3,200 the mean server sends 13.7 datagrams for each edit that it takes, against 13.6 at 200. Before [excerpts](../decisions/excerpts.md),
[dormant sessions](../decisions/link-sessions.md) and [a budget](../experiments/datagram-budget.md), the worst of 800 sent 19,205 a second and each had 13 MiB of
directory; and 3,200 could not be run, since their mirrors would have taken some 170 GB.

## Three things that it found

**Moves made everybody monitor everybody.** A server that forwarded anything monitored the whole roster for
30 to 60 s. One edit in a hundred is a move to another port, and that was enough: with 200 servers the mean
server monitored 52 after the calm and 93 eight seconds later, still rising, and its datagrams had gone from
2,981 to 3,907 a second. Monitoring costs twenty datagrams a second and starting afresh one round trip, so
the lease is now half a second, and an open call keeps its own peer monitored. The same run gives 35 and 36,
and 2,783 and 3,088 (the later figures are with a zone lost). What is left follows a server's own rate of moves.

**A server that woke from a pause held up moves for 1.4 s.** It found requests for votes in its socket, all
long decided, and made a hold for each. Their deciders' views had not changed, so nothing released the holds
before they were overdue, and later moves on that busy board queued behind them. A request for a vote that
is older than the decider's patience is now refused. The longest wait of the pause fell from 1,400 to 390 ms.

**3,200 servers that started together never finished joining.** All watched the directory's replicas until
they saw their own registration. Their feeds overflowed at about the 325th, and each then read the rest from
the replica's disk, an edit at a time; after 60 s they still had not all joined. A server with no place in
the tree now follows a mirror, which serves from memory: first those of the directory's members, and once there are
enough keepers, one of theirs. With that, all joined. No test in the build guards this: it
did not show with 800 servers.

## What is not flat

The means of datagrams, syncs, neighbours and memory are level from 200 servers on. Some of the worst are not.

- **The 64 keepers** hold 690 bytes for each board of the fleet, and the directory's members twice that: 105 MiB at 3,200.
  Their share of the lookups and feeds grows with the fleet too.
- **The worst server's datagrams** follow the roster of its busiest board. The largest among the boards near 2,000
  edits/s has 3, 5, 7 and 9 members at the four sizes. Nine is the most there is, and costs 6,306 among 100 servers and
  6,871 among 3,200. Placement counts replicas and does not weigh edits.
- **Dormant sessions** grow until a server has met every other, as the seeds have from the start. The worst
  server's other memory is 7.2 MiB at 3,200; we take that to be a seed, and have not traced it.
- **First contact** is all that a far move has in a large fleet: a lookup, and a handshake and a heartbeat with each of
  the roster. That is about three more round trips, and the busiest servers monitor over 100 others at times. The runs are
  short and start cold, so their handshakes are a fleet's first minutes; later, dormant sessions spare them.

## Sixty real processes

Sixty servers in three zones, with heaps of 192 MiB, hold 1,500 boards at 1,125 edits/s: the boards that each
would have among 800, at a tenth of the rate. At 15 s the busiest board's sequencer is killed for 8 s, at 25 s
three servers are added, and at 55 s, while boards are still spreading, three are drained. We ran it twice.

| | first | second |
| --- | --- | --- |
| edits; unanswered; wrong | 84,532; 0; 0 | 83,952; 0; 0 |
| replicas whose hashes matched at the end | 6,633 | 6,564 |
| replicas on the drained servers; on the added | 0; 109 to 111 | 0; 92 to 134 |
| servers monitored in the calm: mean, most | 31, 44 | 31, 44 |
| datagrams a second in the calm: mean, worst server | 590, 838 | 577, 826 |
| requests to the directory, and views, in the calm | 0 | 0 |
| most MiB of a server: live, resident | 47, 176 | 68, 178 |
| p99 in the calm, ms | 268 | 346 |
| longest wait, ms: kill; from the adding on | 274; 18,874 | 2,769; 7,799 |

**The waits say little.** Other work kept the machine's 32 cores full, at a load average of 70 to 130, and
the generator itself was up to 3.5 s late. Servers suspected each other falsely, and installed 36,000 and
41,000 views. In both runs the worst stretch began as boards started to move, so we cannot rule out that moving
makes a starved fleet worse. That needs a run on a quiet machine.

## To run it again

```sh
export TESSERA_JAVA_OPTS="-XX:+UseParallelGC -XX:ObjectAlignmentInBytes=16 -Xmx54g -Xmn12g"
./tessera simulate fleet --servers 50,200,800,3200 --threads 8 --out journal/fleet-at-scale
unset TESSERA_JAVA_OPTS
./tessera bench --workload sixty --kill 15 --add 25 --drain 55 --fault-for 8 --server-java-opts \
  "-Xmx192m -Xms64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
```

On a crowded machine 800 took 4 minutes with twelve threads, and 3,200 took 41 with eight. All four sizes ran one build, a
little earlier than commit `4a9766b`: acknowledgements for many groups did not yet go
together, links fell dormant 0.1 to 0.2 s later, and the shares of the 64 MiB were the old ones. The sixty processes ran before all this.
