# Making the load generator cheaper

**Decision:** The Java client parses JSON and frames WebSockets itself, and a busy generator thread polls at a fixed
interval instead of being woken for each edit. In the quietest run an edit cost the generator 32 µs. **Commit:**
`ed3c6ee`, then `8b9aa30`. **Status:** partly superseded by [beat](beat.md): the polling interval is now 250 µs.

**The problem.** Against real servers the load generator took about 100 µs of CPU an edit, on up to 16 threads, and sent
edits seconds later than they were scheduled. That lateness is part of every latency that it reports.

All figures below are from one thread with its share of the peak's boards and connections, against
`./tessera bench sink`, on a 32-core machine that other work kept between half and wholly busy. Equal runs
differed by a third in CPU, so later comparisons ran their sides at the same time.

**What changed.**

- The client reads JSON in place (`JsonReader`) and frames WebSockets itself (`WebSocketFrames`), instead of making a
  string and a Jackson parser for each message and passing it down five handlers. Jackson and Netty's codec
  now judge both in tests.
- Timers that fall in one millisecond share a task. 6,000 links tick 120,000 times a second.
- The warm-up is recorded like the rest, and thrown away. Lateness was often worst in the first counted
  second (70 ms at p99 in one run, and 0.3 ms two seconds later). We think that the first use of the branch
  "this edit counts" made the JIT recompile the hot path; we did not confirm that from its log, and some
  later runs on the full machine still began badly.
- A busy thread sleeps out a turn (60 µs then, 250 µs now) instead of being woken for each edit and each answer.
- One thread takes 18,750 edits/s, and not 5,000.

| at 15,000 edits/s, two runs | cores | lateness p99, ms | median wait, ms |
| --- | --- | --- | --- |
| woken for everything | 0.86 · 0.80 | 14 · 15 | 0.27 · 0.20 |
| turns of 60 µs | 0.84 · 0.76 | 3.5 · 1.1 | 0.37 · 0.31 |
| turns of 150 µs | 0.79 · 0.74 | 7.3 · 1.3 | 0.52 · 0.45 |

So turns add 0.1 ms to the waits that a busy generator reports. A lone edit does not pay that.

**Where it stands.** In the quietest run, with turns of 100 µs, a thread offered 18,750 edits/s on 0.6 cores
(32 µs an edit), 0.27 ms late at p99 and 1.1 ms at worst. Eight such threads are the peak, on about 5 cores.
Half of that is the kernel: one `sendto` and 2.8 `recvfrom` an edit, since with 6,000 connections next to
nothing shares a system call. No Java method has over 4%.

**Wrong guesses.** We expected parsing and waking to be most of the cost; turns saved only 2 to 8% of CPU.
Shenandoah with huge pages and small headers looked far better than ZGC in one run. Side by side they
used 8.0 and 7.9 s of CPU, and then 6.7 and 6.9, so ZGC stays. We never got a clean figure for the old client
against the new: at 25,000/s both filled their thread, while the machine was noisy.

**Not shown.** The whole peak with little lateness, or anything above it. With the machine full, eight
threads and the sink got through about 140,000/s, twice: on 4.5 and 5.7 cores, and 435 and 665 ms late at p99.
Both runs ended early, when the sink stalled and applied resends again. A report now says how long the
generator's threads were starved of a core: a third of the time, in the second run.
At 32 µs, 500,000/s would take 16 cores:
that needs a second load machine, or fewer connections.

**A second pass.** With the launcher's `-XX:PerMethodTrapLimit=0`, the compiler does not inline `Unsafe.allocateInstance`, so every capturing lambda is
a call into the JVM. An edit made about sixteen. The path of an edit now makes almost none, a session's highest `seq`s are no longer boxed,
a slot's fields in the model share a cache line, and Netty's leak detection is off. Side by side against the sink, one thread at 15,000 edits/s went from
34.7 and 38.5 µs an edit to 30.3 and 34.4. **These figures are provisional,** since the machine was overloaded. About 40% of what remains is the kernel's.
Single runs without the two trap options saved 6 µs before this pass, and 2 µs after it.
