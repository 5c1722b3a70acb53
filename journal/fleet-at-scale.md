# What grows with the fleet

**Problem.** The design says that a server's cost depends on its own boards and not on the size of the
fleet. Nothing larger than a few dozen servers had run, and the swarm's simulator checks every promise
after every event, on one thread, with a wire for each pair of servers.

## A second, blunter simulator

`./tessera simulate fleet` runs the production `Node`, encryption and log included, in ticks of 250 µs. A
datagram arrives in the next tick, so a tick's turns can run in parallel and the threads change no figure.
Servers join, and boards are made, by ordinary requests; every server keeps its own mirror. Each has its
share of Harborline's peak: 25 boards, 187.5 edits/s, and their watchers. The Zipf curve is the reference's,
averaged over runs of ranks, since one drawn anew for 1,250 boards would have another shape.

The checks are linear. Every edit is made so that it must apply, and is sent until it is confirmed. A board's
confirmed `seq`s must have no gap or repeat, each watcher must see those same edits in order, and the
replicas that live must end at that `seq` with one hash.

Not modelled: a turn takes no processor time, a board has 10 calls and not 50 to 200, and the phases (2 s
each, and the 3 s pause) end before a dead server is dropped from views, reported or replaced.

## Results

![Twelve figures against the size of the fleet](fleet-at-scale/fleet.svg)

| per server: mean / worst | 50 | 200 | 800 |
| --- | --- | --- | --- |
| datagrams a second, calm | 2,582 / 7,345 | 2,783 / 13,174 | 2,821 / 19,205 |
| syncs a second, calm | 760 / 1,597 | 786 / 1,715 | 789 / 1,742 |
| neighbours | 24 / 25 | 27 / 29 | 28 / 29 |
| servers monitored, calm | 28 / 47 | 35 / 86 | 36 / 103 |
| sessions, at the end | 48 / 49 | 126 / 199 | 185 / 799 |
| MiB but for the directory | 3.2 / 3.4 | 3.8 / 4.7 | 4.0 / 9.2 |
| MiB for the directory | 0.8 / 1.6 | 3.3 / 6.5 | 13 / 26 |
| longest wait, ms: pause, death, zone | 390, 355, 902 | 397, 384, 904 | 373, 401, 904 |
| requests to the directory, any phase | 0 | 0 | 0 |
| new views outside the victims' groups | 0 | 0 | 0 |

The 900 ms of a zone are the clients': one spends 300 ms on each silent server, and a roster of seven can
start with three of the lost zone. Each run's figures are in [`fleet-at-scale/`](fleet-at-scale).

**3,200 servers have not carried load.** Their 3,200 mirrors of 80,000 boards would take some 170 GB here, and
500 million applications of a directory edit. We tried with only the busiest board in 25 (`--boards-each 1`).
All 3,200 joined, but after eleven minutes on a crowded machine the boards were still being made, and we
stopped it. So 800 is the largest fleet measured.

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

The directory's recent edits, of which a server keeps up to 1 MiB for other mirrors, were then counted in the
first row of MiB. They now count in the second.

**3,200 servers that started together never finished joining.** All watched the directory's replicas until
they saw their own registration. Their feeds overflowed at about the 325th, and each then read the rest from
the replica's disk, an edit at a time; after 60 s they still had not all joined. A server with no place in
the tree now follows a mirror, which serves from memory: first those of the directory's members, and then
that of a server that registered before it. With that, all joined. No test in the build guards this: it
did not show with 800 servers.

## What is not flat

- **The mirror** takes about 690 bytes a board on every server: 13 MiB at the reference's 20,000 boards, so
  about 53 MiB at 80,000, and twice that beside a replica of the directory. Each server also applies every
  change to it. We kept it. A server that held only its own cell's boards would need the directory for its
  first move to each other port, which puts the directory on the path of edits.
- **Sessions are never closed.** An idle one sends nothing and takes about 7 KB (judged by a seed's memory
  against the others'). The seeds have one with everybody, and in time so will any server that makes moves:
  6 MB at 800 servers, 29 MB at the limit of 4,096. A session's keys depend only on the two incarnations, so
  beginning it again would reuse nonces; closing needs a new handshake, which we have not designed.
- **The worst server's datagrams** seem to follow the roster of its busiest board and not the fleet. The
  largest roster among the boards near 2,000 edits/s has 3, 5 and 7 members at the three sizes, and the figure
  is close to 3,000 for each follower plus 1,300. Placement counts replicas and does not weigh edits.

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
export TESSERA_JAVA_OPTS="-XX:+UseParallelGC -XX:ObjectAlignmentInBytes=16 -Xmx42g"
./tessera simulate fleet --servers 50,200,800 --threads 6 --out journal/fleet-at-scale   # 800: 12 minutes
unset TESSERA_JAVA_OPTS
./tessera bench --workload sixty --kill 15 --add 25 --drain 55 --fault-for 8 --server-java-opts \
  "-Xmx192m -Xms64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
```

The figures from before the first two changes are of the commit "Simulate a large fleet at the peak's load
per server". Those of 50 to 800 servers were taken before the third, which concerns only joining.
