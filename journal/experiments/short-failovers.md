# Where the time of a failover goes

**Decision:** A closed port counts as a death, idle boards doze through the first seconds of a failure, clients keep their windows and avoid a server that is starting, and the class archive has every lambda. **Status:** still holds.

## The problem

Edits waited 1 to 2.3 s when a busy server failed. The least possible wait is the time to notice the failure, then about seven hops and two syncs, and then the backlog.
For a kill that is a few milliseconds on idle servers. With 1,000 view changes of about 0.2 ms each, and survivors that are 60% busy, it is about half a second.

We traced every turn, every change of phase, and the attempts of every slow edit. Three two-core servers had 3,000 boards and 9,000 edits a second, and one was killed. The host was short of processors, so the trace shows causes and not figures.

| ms after the kill | what happened | change |
| --- | --- | --- |
| 0 to 110 | The process's sockets were still open. Linux frees the memory first, which we presume is the reason. A small server took 35 to 60 ms. | None. |
| to 220 | The survivors waited for their timeout. | A closed port ends the wait. |
| to 700 | Turns took 20 to 60 ms, so a view change took 300. Membership was 18% of the protocol thread's time, and the compilers took two thirds as much as that whole thread. | Loops for streams in the quorum rules, lambdas linked in advance, and dozing. |
| to 1,400 | The lost connection had shrunk each board's window to one edit. A busy board needed four round trips of 280 ms to catch up. | The loss of an edit's first server leaves the window alone. The retry budget still applies. |
| at the restart | Clients returned after 2 s. They waited 450 ms for a cold gateway to refuse them, and then 100 ms more. | They stay away until an answer recommends the server. |

## A closed port

- **A TCP connection to each neighbour,** or a probe from another UDP port, would be simplest. But a server speaks to its peers only by UDP, and only from its own address.
- **A second, connected socket on the same port** gets the errors in pure Java. It also takes that peer's datagrams from the lanes, so it can be open only during a silence. By then a busy link has used up the six ICMP messages that Linux sends in a burst. We did not build it.
- **The socket's error queue (kept)** gets the first message, with a quote of the datagram. The quote's session and number expose forged and stale reports. It needs native calls, and so Java 22.
  Each error also fails the socket's next send, to any peer, and Java reports that datagram as sent. So sends must be native too.

Two first versions failed on some simulator seeds. Only the member that had an edit to send found the closed port, and the view change waited up to 150 ms for another member's heartbeat. Now a member that hears of the loss asks the sequencer too.
And a report was believed anew whenever monitoring began again, so a filter that rejected 5% of the datagrams caused suspicions without end.

## Dozing

A suspicion took a full step of every replica, and changed the view of every board that the server had led. An idle board now waits until it is used, or for 4 s.
It does not doze if it is watched, has a move under way, has never been edited or cannot spare a member. Nor does it if a second server is away. With 601 simulated boards, of which one is used, a pause of 3 s costs 2 proposals in place of 1,202.

We had hoped that this would meet the limit of the `flush` workload, and it does not. A server that wakes from a pause passes all its tokens on, in slices of a few boards, and that costs 5 datagrams a board with one lane and 12 with four.
Leaving idle tokens where they are would save those, but each further pause would then cost view changes.

## Silence

The servers' timeouts are unchanged. But a hiccup of 30 ms at either end used to replace the short one by the long one for half a second, and now only a silence of 80 ms does.
The Java client leaves a server that has been prompt after 150 to 200 ms, not 250 to 300, and the browser after 0.4 s, not 0.9. One mistake restores the longer limit. Neither sends an edit to two servers at once.

## Cold code

A server's first failover generated about 150 classes, mostly for lambdas, because the class archive's training run has no peer. Training on a cluster would lengthen every build, so `ClassList` reads the call sites from the jars instead.
These are two runs each, with 20 boards on a starved host, so only the missing class loads are certain.

| archive | protocol thread's time in the failover, ms | until ready after a restart, s |
| --- | --- | --- |
| the training run's classes | 168; 128 | 4.2; 5.2 |
| all classes, and their lambdas' classes | 179; 149 | 5.4; 4.6 |
| **all classes, linked in advance (kept; Java 25)** | 124; 147, and no class was loaded | 3.5; 3.3 |

## All changes together

`7e172718` and `edc82e10` ran in turn, three times. The later commit also has other work that made edits cheaper, and we did not time the changes one by one.
The host withheld 37 to 130 s of processor time from each run of about 70 s on eight cores, except the one in bold, from which it withheld none.

| ms | before | after |
| --- | --- | --- |
| five one-core servers, kill: first suspicion | 204; 197; **171** | 34; 61; 48 |
| longest wait | 634; 581; **239** | 136; 277; 673 |
| pause: longest wait | 564; 531; **351** | 384; 458; 501 |
| false suspicions in those runs, a count | 7; 1; **0** | 4; 11; 0 |
| three busy two-core servers, kill: longest wait | 7,827; 6,179; 3,524 | 2,622; 2,865; 4,464 |
| longest wait at its return | 8,553; 9,074; 2,399 | 1,216; 1,368; 3,321 |

Our first runs of the failure workloads were void. The generator had three threads, and nine default servers applied 33,000 of 50,000 edits a second even before the fault.

`7e172718` and `b0d79d21` also ran once side by side, on another machine whose host was starved too. The busy servers' kill gave no figure for either, since no edit was due in the seconds of the fault.

| ms | before | after |
| --- | --- | --- |
| five one-core servers, kill: first suspicion; longest wait; at its return | 385; 1,495; 419 | 24; 547; 1,018 |
| pause: longest wait | 878 | 581 |
| false suspicions in those runs, a count | 6 | 8 |
| three busy two-core servers, pause: longest wait | 1,452 | 1,146 |

So only the earlier suspicion of a killed server is beyond doubt. False suspicions add up to 14 before and 23 after, which may be noise, or the price of keeping the short timeout through a hiccup.
In `deaf`, edits waited for the whole fault of 10 s. The servers were near saturation before it, and we have not traced that run.
Five servers with 2,000 boards and 2,000 edits a second did not repeat it. Their longest wait was 1.3 s, for a move that was aborted and tried again.
