# Beside the peers, after the front log

**The question.** With default settings and 200 groups, does Tessera reach twice SOFAJRaft's peak, five times its rate within a p99 of 10 ms, and no worse a p99 at 2,000 writes a second? Does one group reach 150,000?

Each row is one run of `bench/peers/run SYSTEM GROUPS -Dwarmup=12 -Dstep=2` on a quiet 32-core machine (AMD EPYC). The servers carried [idle switches and a few counters](../experiments/writer-beside-the-lanes.md). A step of 2 s is short, so one pause can decide its p99.

| machine | system | groups | p50; p99 at 2,000/s, ms | writes/s, p99 within 10 ms | within 50 ms | peak | CPU there, µs | slowest group after a kill, s |
| --- | --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| first | Tessera | 200 | 1.54; 5.2 | 75,000 | 150,000 | 224,000 | 44 | 0.17 |
| first | Tessera | 1 | 1.32; 3.6 | 100,000 | 150,000 | 197,000 | 26 | 0.10 |
| second | Tessera | 200 | 1.47; 5.3 | 100,000 | 150,000 | 243,000 | 42 | 0.14 |
| second | SOFAJRaft, shared log | 200 | 2.43; 4.7 | 10,000 | 30,000 | 97,000 | 239 | 2.54 |

**The host withheld 122 s from SOFAJRaft's run, and 5 from Tessera's.** On a quiet host SOFAJRaft has held 15,000 to 20,000 within 10 ms, and peaked at 90,000 to 150,000. Against those figures the second run has five times the rate, the first does not, and twice the peak is not shown. The p99 at 2,000 a second is missed.

One group carried 150,000 writes a second with a p50 of 8.4 ms and a p99 of 31. Its peak had been 109,000.
Lower steps had single hiccups: a p99 of 45 ms at 30,000/s with 200 groups, and of 22 ms at 20,000/s with one.

## Programs on the group library

They did have a front log, but it rested for up to 2 ms between writes, where a server's rests for 0.5. `GroupServer.open` now takes the server's setting, and `GroupServerTest` checks that a busy program's messages go through the front log. Their latency was not measured.
