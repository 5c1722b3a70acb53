# Handling a server that is alive but slow

**Decision:** Peers tell a server when it falls behind, and the server then declares itself slow. It still counts
towards majorities, but passes on its ordering tokens, sends its clients elsewhere, and is the last choice for any work.
**Commit:** `e383c46`, then `c635711`. **Status:** still holds, but it now [sends clients elsewhere for only 2 s](../bugs/slow-server-refuses.md).

**The problem.** Heartbeats bypass every queue. So a server with a tenth of the bandwidth or CPU that it needs still
looks alive, remains the sequencer of its boards, and is sent every step of their multi-board edits. We limited one of
nine simulated servers (1,000 boards, 5,500 edits/s, 5% moves) to a tenth of its incoming bytes. Within six seconds
edits had waited 5.8 s, forwarded requests had gone from 500 a second to 50,000, and the fleet sent five times its usual
bytes.

## Options

- **Suspect it.** That needs no new state. But when all servers are overloaded all would be suspected,
  and a slow server is still better than none for a majority. Not built.
- **Each sender judges for itself.** The slow server then does not know, and only it can pass its tokens
  without a flush. Not built.
- **Senders complain, and the server announces its own opinion.** Chosen (`LagDetector`, `SlownessDetector`). A sender
  that finds most of its links behind complains of none, so that a bad network makes nobody slow.

A slow server passes its tokens, comes last for forwarding, feeds and fetches, has no entries kept for it,
and fetches its boards 64 at a time. All of that lapses where nobody else is well.

## What else it took

| found | change |
| --- | --- |
| The least congestion window is still far too much on a short path. Full datagrams were nearly all dropped: the server fetched 57 to 173 entries in 4 s. | Where over half is lost, datagrams are spaced out in time. It then fetched 658 to 798. In `SlowServerTest`, 4.8 MB resent in 2 s became under 160 kB. |
| We first had it forward its clients' edits. The answers have to come back in through the jam: on real processes edits waited 15 s. | It refuses them, and names a member that is well. The Java client does not fall back on it. |
| We first passed tokens only to steady members. On a busy machine nobody was steady, no token left, and edits waited 30 s. | Any member that is not slow will do, if none is steady. |
| After a 3 s pause a move waited 1,401 ms. We put that down to a hold made for a late ask, whose outcome the decider had forgotten. | A settled edit is not "being decided". A woken server is slow for 3 s, and a replica that was left out of the view turns edits away at once. The longest wait after waking was then 253 and 305 ms, on two seeds. |

## Where it stands

The same simulation, whose client gives a silent server 300 ms. The calm p99 is 4.0 ms.

| fault | longest wait | bystanders' p99 |
| --- | --- | --- |
| paused for 3 s, or killed, and back | 401 ms | 6.1 ms in the worst second |
| deaf | 483 ms | 6.5 ms |
| disk stalled | 20 ms: the others make the majority | 5.6 ms |
| narrow link | 2.0 s, in the first seconds | 514 ms in its second second, and at most 6.2 ms after |
| 1%, 5% loss | 9, 15 ms; no view change | 4.6, 5.1 ms |
| 30% loss for 2 s | 31 ms; the busiest sender sent 1.4 times its calm bytes | 4.2 ms in the second after |

On real processes, on a machine too busy for its p99 to mean much:

| | longest wait | held for resending | caught up after |
| --- | --- | --- | --- |
| `slow-receiver`, 800 boards, 2,000 edits/s, 45 s | 2.8 s | 1.6 MiB | 1.1 s |
| `narrow-link`, 1,600 boards, 7,500 edits/s, 30 s | 3.1 s | 1.1 MiB | 3.1 s |

The two bad runs above were at 2,000 edits/s, where a tenth of a server's bytes is little more than its
heartbeats. Rerunning at that rate would be the fair comparison, and was not done.

**Not solved.** It takes a second or more to be found slow, and an edit that the server has taken by then
waits out its attempt. Watchers that are connected to a slow server stay there, and fall behind.

**Catch-ups** now also begin evenly, at 32 MiB a second (`CatchUpLimiter`), so that a donor makes one snapshot at a
time. That is reasoned and not measured: a simulated turn takes no time.

**The spacing was retuned** after the tables were taken, when its scenario resent 205 kB. The gap now doubles
while over half is lost, shrinks by a twelfth in place of an eighth, and probes carry no frames meanwhile.
That still failed on some seeds, and the gap now [limits bytes and not datagrams](scenarios-on-any-seed.md).

## Refusing outlasted its cause

A 15-minute torture found two servers refusing every edit for 7 s after some partitions had healed, which broke the
promise that a drain fails no edit. Refusing had lasted as long as being slow does, 10 to 80 s after the last
complaint. It now ends half a second after it, and the server forwards edits for the rest of that time
(`SlowServerTest.itTakesItsClientsBackSoonAfterItHasCaughtUpThoughItIsStillSlow`). The torture had seen it only because a
drain happened to follow; REFUSALS_END now bounds every such spell.

At first that was a whole second. The scenario passed under its own seed, and under others the refusals went on for 2.3 to
3.3 s after the link was mended, against its limit of 3 s. In the one that we traced the backlog took 1.5 s, and complaints
outlast a backlog. With half a second, 60 seeds took 1.8 to 2.8 s. The tables above are from before this.

REFUSALS_END's first form counted from the moment that a restarted server listens, which is before it has read its log. Its second
excused every server for 8 s after any restart, which was too much: now only the server that starts is excused, and a
board that needs it, and only until the cluster is whole. Even under the second form, two runs of 7 minutes on a machine with a load average of 60 to
90 broke it, by spells of up to 7 s. In those that we traced, the server had spent 6 to 9 s reading its log. The spells
after partitions, in the first run, were under 2 s. It has yet to be run on a quiet machine.

## Each defence, on and off

Commit `b38d203`, on real processes: five servers and the generator on four cores, 2,000 boards, 2,000 edits/s, C1 only. Four
such clusters ran at once, and other work had the machine's other 16 cores. The generator was starved a fifth of the time or more, and
the calm p99 was 13 to 34 ms. One run each, with no wrong answer. These are small, shortened runs, and not the workloads' verdicts.

```sh
small='--servers 5 --size 0.1 --scale 0.04 --set warmup=10 --server-java-opts=-XX:TieredStopAtLevel=1'
./tessera bench --workload deaf $small --set seconds=45     # also stalled-disk; wiped and loss-5 at their full length
bench/undefended/run no-echo $small --set seconds=45        # narrow-link: --set faultFor=40 --set seconds=80
```

| patch | workload | figure | limit | defended | undefended |
| --- | --- | --- | --- | --- | --- |
| `no-echo` | `deaf` | longest wait | 2 s | 664 ms | **10,093 ms**, the whole fault |
| `no-slowness` | `narrow-link` | bystanders' p99 over its calm value | 2 | 0.87 | **902** |
| | | longest wait | | 1,982 ms | 389 edits never answered |
| | | held for resending | 64 MiB | 1.1 MiB | 12.5 MiB |
| `no-disk-check` | `stalled-disk` | longest wait | 2 s | 412 ms | 49 ms |
| | | views installed | | 5,112 | 0 |
| `no-catch-up-pacing` | `wiped` | bystanders' p99 over its calm value | 2 | **3.9** | **4.7** |
| | | caught up after | 60 s | 11.2 s | 11.8 s |

- **The echo and slowness earn their place.** The narrow link is also the rerun at 2,000 edits/s that was missing above, though on five servers.
- **The disk check only cost time here.** The other members make a majority without the stalled one, as in the simulation, while suspecting
  it changes views. A longer stall, or one in a board that has already lost a member, might need it. Neither was run.
- **Pacing made no difference that one pair can show, and `wiped` missed its limit with it too.** The returning server shared
  four cores with those that it fetched from, and we did not find out whether that explains the miss.
- **No figures** for `no-probing` or `no-memory-budget`. Other work took these cores during their runs. In `loss-5` the calm p99 was then
  87 ms with probing and 67 without, so both count as misses, and neither changed a view. The other run was stopped before it ended.
