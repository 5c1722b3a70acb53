# Pacing a busy server's threads to save wake-ups and system calls

**Decision:** A busy server's threads poll at a fixed interval of 0.4 to 1 ms (called the *beat* here) instead of waking
each other for every message. A quiet server still reacts at once. **Commit:** `75e952b`, then `01e04f3`. **Status:**
still holds, with the thresholds of the last section. [batching.md](batching.md) extends it to one core.

**The problem.** At 22,500 edits/s on three servers, an edit cost 69 µs of CPU in the gateway (the threads that serve
clients) and 115 µs on the protocol thread. Nearly half of the gateway's share was system calls: 30% TCP writes, 12%
`epoll_wait` and 6% reads. Encoding took 16% and parsing 15%. The protocol thread spent 5.4% of its time waking other
threads, and 5% on its socket. In this workload each edit is sent to 2.2 watchers.

Every figure here is CPU time from a virtual machine that was overloaded with other work (load average
25 to 150 on 32 cores). Runs that are compared ran at the same time, unless it says otherwise. No wait
could be measured there.

**A busy server keeps to a beat.** Above a threshold (`LoadMonitor`), at first 20,000 requests and datagrams a second and now 14,000, the
protocol's thread and the gateway's loops nap for what is left of 400 µs (`ThreadPacer`), and then poll. Nobody
wakes a napping thread, and each turn shares its datagrams and its sync among more edits. Below that rate
they sleep until woken, as before. The period is reasoned, not tuned: an edit waits for about six beats.


We took naps to be nearly free. They are not: with four loops, a period of 300 µs and the beat forced on at
3,500 edits/s a server, naps were 31% of the gateway's time, and an edit cost it 86 µs against 49 µs with
no beat. With one loop it cost 39 µs. So there are now two loops, not four, and the beat begins late.

**Events wait for company.** On a busy server an event waits (up to 4 ms then, 3 to 6 ms now) for the next
answer or event on its connection. Answers wait for nothing but the beat. An event is encoded once per loop, and a frame is
built in one buffer.

**JSON is scanned in place** (`JsonScanner`). Operations need only be checked and copied, and Jackson had
us decode them to characters and encode them again. A test compares the two on 50,000 damaged texts.

**A turn's datagrams leave on another thread** if there are three or more and a core to spare
(`DatagramSender`). That needs a socket that two threads may use, so the JDK's `DatagramChannel` replaced
Netty's, at the price of `sendmmsg`. The kernel's work is per datagram either way. Timers on a quiet server
now round up to a millisecond. The version with Netty's is the parent of the commit "Pace a busy server's
threads".

| µs per edit, user + system | before | after |
| --- | --- | --- |
| gateway, three servers; 22,500 edits/s before and 15,000 after, in separate runs | 38 + 31 | 22 + 27 |
| gateway, five servers on one core each, 190 edits/s a server | 120 + 64 | 104 + 61 |
| protocol's thread, the same | 543 + 246 | 441 + 233 |

**Direct writes were not worth it.** Three runs of 1,500 synced writes of 16 KiB, on ext4:

| | CPU per write, µs | median wait, µs |
| --- | --- | --- |
| `write`, `fdatasync` | 59 · 55 · 52 | 178 · 203 · 132 |
| `O_DIRECT`, `fdatasync` | 57 · 50 · 40 | 218 · 183 · 114 |
| `O_DIRECT`, `O_DSYNC` | 50 · 48 · 36 | 208 · 153 · 120 |

Ten microseconds a sync is about one an edit at the peak. It would cost aligned writes, a second path for
file systems without it, and the page cache that serves slow members. What counts is the number of syncs.

**Not tried.** UDP segmentation offload: at the peak we expect one or two datagrams per peer and turn, of
unequal sizes. `io_uring`: we expect it to save the entry to the kernel, and not the work there. The links'
own bookkeeping was left alone: all of it, with the cipher, was 6 to 10% of the protocol's thread, and no
part much over 1%.

## A beat that follows the load

On a quiet machine naps proved dearer still, about 15 µs each. We had the sender thread poll every 150 µs, so that the
protocol's need not wake it. That saved the protocol's thread 3%, and at 75,000 edits/s the sender then cost 22 µs an edit,
against 12 when woken once a turn. It went out again; commit `23c3a2d` has it.

The period is now 400 µs while the protocol's thread is under 40% busy, and grows to 1 ms at 65%. Waiting events share one timer
(`WriteFlusher`), and the generator's turns are 250 µs. Nine servers, with the [worker](second-thread.md), one run of 15 s each:

| edits/s | | quiet boards' p50, ms | p99 | gateway, µs an edit | all threads | generator's cores |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 75,000 | before | 7.0 | 41 | 69 | 245 | 5.5 |
| | after | 8.7 | 36 | 54 | 212 | 5.1 |
| 100,000 | before | 191 | 6,693 | 54 | 183 | 7.1 |
| | after | 12.8 | 94 | 46 | 179 | 6.1 |

The two were on different hosts, which differ by as much as a fifth. With the beat beginning at 10,000 arrivals a second, 30,000 edits/s
cost 299 µs each, against about 370 before, at much the same p99 (9.2 ms). It begins at 14,000, to stay clear of one client that waits for each answer.

**That costs a millisecond at 30,000 edits/s.** On one host the median was 4.6 and 5.0 ms as it stands, and 3.8 with the beat beginning at 26,000. The p99 was 11.1 and 16.9 against 11.3,
and the CPU 315 and 332 µs an edit against 445.
