# Lean planners in the load generator

**Decision:** In a run without faults, 95% of the planners speak the protocol directly, and the rest use the Java client. An edit costs the generator 36 to 42 µs near saturation. The goal was 25 to 30.
**Commit:** bench: let most planners of a calm run speak the protocol directly.

## The problem

The generator took about 73 µs an edit, so 150,000 edits a second would have needed 11 of the machine's 32 cores.
An edit is one send and up to three receives, each on another of thousands of connections. Every object of a session, a link and a Netty channel is then a cache miss, which takes about 0.36 µs on these virtual machines.
The limit program's generator takes about 25 µs, and checks far less, so that is the floor.

## The design

A `LeanSocket` sits directly on the event loop's epoll set. A `LeanPlanner` has no failure detector, no timers and no routes of its own. It reads every message with the client's `JsonReader`, and feeds the same checks.

It copies the client's habits even where they cost the servers time, so that the load stays the same. Its first watch goes to any member, it keeps at most two connections, it pings quiet ones, and it sends ordered edits early.
Putting all watches on the sequencer, as the limit program does, would have flattered the servers.
Three things differ. All lean planners of a board follow one `try`, they never replace a connection, and their unordered edits have no window.

## The figures

Nine servers shared a 32-core machine. Each row is one run, and the rows come from different machines and commits, so they show only the size of the gain.

| planners | the generator's collector | edits a second | µs an edit |
| --- | --- | ---: | ---: |
| the Java client, in two earlier runs | ZGC | 65,000; 33,000 | 73; 76 |
| 95% lean | ZGC (**kept**) | 30,000; 60,000; 87,000 | 68; 47; 41 |
| 95% lean | generational Shenandoah on huge pages | 30,000; 60,000; 110,000 | 79; 49; 36 |

The lean rows count only the drivers' threads. The others add up to 9 µs. At 30,000 a second nothing is gained, presumably because turns and pings then cost more than the edits.

We had guessed that huge pages would matter, and they did not. In a profile, the kernel had 63% of what remains, and no Java method over 2%.
Waking a sleeping gateway was 23% by itself, or about 15 µs for each wake-up. So [a paced gateway](../runs/full-machine.md) also makes the generator cheaper: 50 µs against 64 within one run.
G1 with a young generation of 3 GiB sent edits 0.5 to 1 s late, and we did not find out why.
