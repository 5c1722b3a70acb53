# A server's threads, and limits on what a client may cost

**Decision:** One thread runs the protocol. Other threads serve clients and reach it only through a bounded queue, and a
client that reads too slowly is disconnected. **Commit:** `f9321c9`. **Status:** partly superseded by [beat](../experiments/beat.md)
(the UDP socket, pacing and JSON parsing), [overload](../experiments/overload.md) (admission), [bad-input](bad-input.md) (memory
limits) and [second-thread](../experiments/second-thread.md) (a worker thread).

**The problem.** The core is a single-threaded state machine, and the failure detector suspects a server that is silent
for 375 ms. Whatever clients send, or fail to read, that thread's event loop must keep running, and memory must stay
bounded.

The rest of this entry describes the first version.

**The protocol's thread is the UDP socket's event loop.** It drove Netty's `ManualIoEventLoop`
itself, so a datagram was never handed over, and a turn had an exact beginning and end: tell the time,
feed in what arrived, `endTurn`, flush the socket once. Handlers only gathered datagrams, because Netty
would catch and log a broken invariant thrown from inside one. If more than 20 ms have passed since the
last turn, the socket is emptied after the clock is read and before timers run. Otherwise a
server stopped between its last read and its clock would find all its peers silent.

**Clients have their own threads.** These parse, check tokens and encode. Requests cross through one
bounded queue, at most 512 (now 256) or 5 ms of them a turn; one that has spent half its time there is
refused. Answers and events come back as one task per loop per turn, and leave as one frame per
connection.

**Slow readers are closed, not sent a snapshot.** The contract allows either. Closing needs no second
path through the watch logic, and a client must be able to resume with `after` anyway. Output is
charged to its connection where it is made: 64 MiB each, and a quarter of the heap in all. Reads and new
watches are refused at half of that. The check was on what was already held, so one 16 MiB board always fitted;
[that let many slow readers exhaust the heap](bad-input.md).

**JSON.** Operations are cut out of the request as text and never become a tree. Jackson read
characters that were decoded strictly first: operations go on to every watcher in text frames, where
one byte of bad UTF-8 would make a browser hang up. Output is written by hand, since Jackson's
generator takes raw values only as characters. The Prometheus text is too: it is three lines a metric.

**Figures.** Five servers, 200 boards of three replicas, open-loop edits by WebSocket to any server,
on a 32-core machine that was busy with other work. They show that it works, not how fast it can be.

| load average | case | result |
| --- | --- | --- |
| about 30 | 2,000 edits/s for 10 s | all confirmed; p50 2.0 ms, p99 13 ms |
| about 40 | then 10,000/s for 20 s | all confirmed; p50 4.6 ms, p99 25 ms |
| about 50 | idle, a minute after the start | 60 turns/s; 2% of a core (5% in the first seconds) |
| 50 to 90 | 10,000/s at cold servers, six runs | 19% to 91% confirmed; the rest refused or unknown |

**What failed.** In the last case turns took up to 765 ms, servers suspected each other, and a
profile showed no hot spot. We guessed that admitting fewer requests after a slow turn would help: 32
in place of 512. It did not (30% and 35% confirmed, against 37% and 41%, on a machine whose load rose
from run to run), as the time went to datagrams and `endTurn`, not to admission. It was taken out. Long turns
and the suspicions that they bred were later dealt with in [flush-storms.md](flush-storms.md), but these runs
were not repeated for it.
