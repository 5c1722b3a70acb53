# SIGTERM in the random runs

**Decision:** The random runs stop servers by SIGTERM among their other faults, in the steps of the real shutdown hook. **Commit:** "sim: send SIGTERM in the random runs, and stop as the real server does". **Status:** still holds.

## The problem

Only scenarios used [the orderly stop](handing-over.md), and mostly with no other fault. A leaving server passes all its tokens at once, and
calls itself slow while it still votes, and no random run reached that state. The simulated stop also differed from the real one. It took
clients until it exited, it did not wait for their requests, and its notice ran on while the process was paused.

## What we chose

The simulator's `ShutdownHook` begins the hand-over, serves during the notice, stops taking connections, waits up to 5 s for the requests under
way, closes the watches, and then lets `GracefulShutdown` decide when to exit. Each step runs in a turn of the process. `SIGTERM` stops one server or several at once, and
`ROLLING_RESTART` stops each in turn without waiting for the last to be ready.

A server that is still handing over when faults are called off for a while is killed and started again, as a supervisor's timeout would do. If it were left alone, it
could exit up to 25 s later, in the middle of a check that assumes no faults.

## What it found

It found nothing. Seeds 1 to 3,000 passed. So did seeds 10,001 to 14,000 in a temporary build that made a third or more of the usual faults
these two. That run sent 22,124 signals, of which 14,927 ended in an orderly exit; another fault or the end of all faults cut the others short.

## Limits

- The exit is simulated as a power loss, which is harsher than the end of a process.
- The simulated clients ignore `leaving`, and the gateway's own code runs only in `GracefulShutdownTest` and in torture.
- The random runs judge answers and recovery. That no edit fails during a calm hand-over is judged by `RollingRestartTest` and torture.

## What a review found

At first the end of a run also killed every server that was still handing over, so no random run could notice a stop that never ends.
The run now heals the fleet and requires each such server to exit by itself within 27 s, which is the sum of its own limits and a second.
A truce in the middle of a run still kills them. A stop that needlessly waits out its 20 s passes this check, and is left to `GracefulShutdownTest`.
A second review checked that rule: with a `GracefulShutdown` that never stops, seed 3 fails on it. The 27 s count from the end of the faults, since a pause may lawfully delay a stop.
