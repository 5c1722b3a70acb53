# Long pauses: an edit without `at` that waited in a server

**Decision:** A server stamps an edit without `at` with the earliest time at which it can have arrived, and refuses it if that is over a minute ago. **Commit:** gateway: never apply an edit without at that was read after a long stall. **Status:** still holds.

## The problem

Seed 79075 gave one edit two outcomes. On real processes we stopped a server with SIGSTOP, sent it a booking without `at`,
had the resend confirmed by another server, and cancelled the ship. When the first server woke 13 minutes later, it read the
booking, stamped it with the present time, and the board applied it again, at `seq` 85 after `seq` 1.

[exactly-once.md](exactly-once.md) had called this inherent, and it is for a proxy. A server, however, can know that it was paused.
The simulator hid the defect, because it stamped an edit when the client sent it. The one seed in 100,000 that failed got through
because the stamping clock was fast. The simulator now stamps when the server reads, with the gateway's own class.

## Options

| Option | Verdict |
| --- | --- |
| Require `at`. | The public contract allows leaving it out. |
| Keep outcomes for longer. | A pause has no upper bound. |
| Ask the kernel when the bytes arrived. | Netty does not expose TCP's receive timestamps, and a suspended machine's kernel receives nothing. |
| Close every connection after a stall. | A jump of the wall clock would disconnect every watcher, and the accept queue would still hold old bytes. |
| Refuse such edits for a fixed time after a stall. | TCP may retransmit to a machine that was suspended two minutes after it wakes. Two minutes of refusals is too long for a clock that merely jumped. |
| Bound each connection's wait, and refuse where the bound is too large. | **Chosen.** New connections work again after 2.5 s, and edits with `at` are never affected. |

## Where an edit can wait

| Place | What bounds the wait |
| --- | --- |
| A socket, or half a request in a decoder | `StallDetector` adds up how late its ticks were. A connection that saw over a minute of that is refused and closed. |
| The accept queue | A stall is over only after four punctual ticks in which the listener left no connection waiting. Connections accepted before then count as old. |
| One stalled thread | A tick visits all event loops in turn (`StallTicker`). |
| A suspended machine | Time counts if either clock says that it passed. |
| Behind pipelined HTTP requests | The time for which reading was off is added to that connection's bound, until it has been read through five punctual ticks. A WebSocket is always read. |
| After the stamp: the queue to the protocol thread, a lookup, a retry through another member | Before each attempt, the server compares the stamp with its own wall clock. |
| A link | The [echo](exactly-once.md) must be under a minute old, and from after the recipient's last suspension. |

A board recognises a copy that is passed on within eight minutes of the first outcome. Five of these are for lawful resends, so
a minute in the server leaves two to spare. A shorter pause refuses nothing, and only moves the stamp back.

## What we got wrong

We first thought that the gateway's check was enough, since an edit that was stamped before a stall has an old stamp and expires.
That fails if the stamping clock is fast. Deadlines and the echo cover that case for a pause, but they use the monotonic clock,
which a suspension stops. Two scenarios in `LongPauseTest` applied an edit twice in this way, and led to the last two rows above.

Seed 79075 passed at once, but that proved little, because earlier refusals had changed its course. So we switched the detector on
only from 2.0 s. The run is then the same as before, and call 167, which had got a second outcome, is refused. Without the detector it still fails.

## Evidence and cost

- The planted bug `stamp-after-stall` fails 5 of the first 949 seeds, starting with seed 12. The fault `LongPause` leaves edits in the sockets of a paused or suspended server.
- `PausedServerTest` uses SIGSTOP for five seconds, with the limit lowered to three by the property `tessera.maxWaitMillis`.
- A wall clock that jumps over a minute ahead cannot be told from a suspension. It costs 2.5 s of refusals for edits without `at`,
  and forwarded edits are refused until the next heartbeat. `WrongClockTest` therefore waits 2.5 s after it sets a clock, where it waited 1 s.
  Otherwise its edits would be refused, and would not reach the defences that it tests.
- Two checkers, `HonestErrors` and `WholeBackups`, judge an edit by its `at`. They are now told the stamp that the server really gave.

A delay outside the server remains, as does a freeze that neither clock shows. [The API guide](../../docs/api.md#edits-without-at) says so.

## Review

An independent review of the code found no way to apply an edit twice through a stall. An idle connection is refused only if it was open during a
stall or a forward jump of over a minute, and then once, since it is closed. The changed checkers are as strict as before, and the longer wait in `WrongClockTest` is needed.
One cost remains: an HTTP connection that pipelines for a minute with no break of 2.5 s is refused and closed, because the server cannot tell its new requests from a backlog.
