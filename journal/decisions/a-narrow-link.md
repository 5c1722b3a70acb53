# A server behind a narrow link is bypassed

**Decision:** A server whose links jam while both ends are prompt says that it is *choked*. Each group that can do without it treats it as suspected, and the others keep it. **Status:** holds in the simulator and on one machine.

## The problem

When the link of the busiest board's sequencer became narrow, that board [waited for the whole fault](../bugs/narrow-link-strands-tokens.md). A slow server hands its work over with messages, and those queue behind the backlog that they are meant to end.

## Where the time goes

This is `simulate starved --scene narrow --servers 9 --pipelined --wide-for-clients`, in which a server's link shrinks to 1 Mbit/s. The times are from a trace of the slowest edit, with the first design below.

| | ms after the fault | why |
| --- | ---: | --- |
| the first link is behind | 210 | The bucket and its queue fill, and an ack is late after 150 ms. |
| the server finds that it is choked | 650 | Two links must each be stuck for 250 ms, and both neighbours must just have been heard. |
| half of its neighbours have heard that; all | 750; 790 | Heartbeats are queued and dropped too. |
| the new view has ordered the backlog | 930 | a view change, and 400 resends |

A dead sequencer [costs about 0.5 s](late-is-not-dead.md#measurements), which we take as the limit. A narrow link cannot be told from a burst as quickly as a silence can.

## The options

The cells are the longest wait on seeds 1 and 2, with a fault of 6 s, or 8 s in the first row. Waits of 8 s or more lasted for the whole fault.

| | both ways | in | out | both, but wide for clients | in, likewise | out, likewise |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2.8; 2.3 | 4.9; 2.0 | 9.9; 9.7 | 9.1; 8.2 | 2.0; 1.3 | 9.4; 9.8 |
| followers depose a choked sequencer | 3.1; 2.3 | 0.8; 0.8 | 0.9; 0.9 | 0.9; 0.9 | 0.9; 0.7 | 0.9; 0.8 |
| each group treats it as suspected | 1.0; 1.0 | 0.9; 0.9 | 0.9; 0.8 | 1.0; 0.9 | 0.9; 0.8 | 1.0; 0.7 |
| and only a lag with losses counts, which was chosen | 1.3 | 0.9 | 1.0 | 1.0 | 0.9 | 1.0 |

On later code and on seeds that we had not used, the four cases of `NarrowLinkTest` took 1.1 to 1.2 s. A link of 200 kbit/s behind a queue of 400 ms took 1.9 s, with 24 suspicions. An uplink of 2.5 Mbit/s took 0.7 s, and a link without a queue 0.9 s.
A surge, a pause near the limit, and 1% loss beside stalling servers choked nobody, in one run each.

**Suspecting a server that is slow and lags** was an earlier trial. It took 2.3 to 2.8 s, since the complaints alone take over a second. It flapped, with 165 suspicions against 8, and it could not spare a member that one board needs and another does not.

**Deposing alone** left a tail. The choked server read its followers' statuses 3 s late, concluded that they wanted a new view, and proposed one. They wedged, and waited for its next message. A flush from it and a fetch up to the cut could stall in the same way.
All of those already end when the member is suspected, so one rule in `GroupPeers.review` replaced the special cases. The choked server applies it to itself too, so its replicas refuse at once, and tell their watchers to leave. It installed 84 views in each run, where deposing took 33 to 205.

**The state is the server's own finding,** so all members of a group act on one opinion, and it lasts for 5 s after the last sign. That is why nothing flaps: no run in the table had more than one suspicion.

## Wrong guesses

- **A prompt tick does not show that a server is prompt.** A simulated machine with full processors had its packets waiting in the kernel, and called itself choked. We then made a saturated server wait a second longer. But a real sequencer near its limit is always saturated, and that cost a whole second there.
  What tells the two apart is loss. A narrow link drops packets at once, and a late server only when its buffer is full.
- **A late ack beside a rare loss is no evidence.** With round trips of 700 ms it choked a sound server in `DistantMembersTest`. A jam that builds slowly now needs a full window.
- **A donor must not drop a choked receiver,** or a catch-up that saturates a link would stop itself. That was reasoned, and not seen.

## Real processes

These are nine one-core servers on a shared machine, with `./tessera bench --workload narrow-near-limit --size .1 --set share=0.1 --set coresEach=1` and a fault of 12 s. The link carries a twentieth of the server's datagrams.

| | the calm's p99 | the longest wait |
| --- | ---: | ---: |
| before, both ways | 3,228 ms | 17.4 s |
| both ways, in two runs | 81 and 77 ms | 1.7 and 1.6 s |
| in | 109 ms | 1.5 s |
| out | 655 ms | **3.4 s** |

The machine disturbed the first and the last run, so they compare badly. In the last, edits had waited 2.6 s before the fault, and the server was found choked after about half a second.
Two earlier runs, with 30% more load and the extra second for a saturated server, took **7.1 and 18 s.** The second had waits of 8 s in its calm. Its trace showed resends going back to the shunned server, which the client no longer does.

Among 99 separate one-core servers at their full share, a link of 1 Mbit/s cost 3.5 s, where the calm's longest wait was 2.8 s. That server shed its work within 0.7 s, and no other did.

The case that first showed the bug has six servers and an uplink of 100 kbit/s, which heartbeats alone nearly fill. Its longest wait is now 2.2 s.

## What it costs

- The boards whose token it held go on with one member fewer, until 5 s after its link has recovered. Taking it back costs each a view change. If another member fails meanwhile, the choked one is needed again, and must first catch up through its link.
- A heartbeat is about four bytes longer while its sender is late, slow or jammed, and otherwise the same. Nobody is found choked until format 14 is active.
- Three scenarios had used a narrow link to make a server merely slow. One now uses a delay, and two allow for the view change that takes the server back.

## What stands in the way

- **It needs two witnesses that are prompt and not slow.** On a machine so overloaded that every server kept standing still, the first case above still had edits of over 3 s, as it had before the fault began.
- **A link that queues without dropping** is left to the complaints, and to the limit of 1.5 s on a heartbeat's round trip.
- **A client that stays with the choked server** gets refusals, as fast as the link carries them.
