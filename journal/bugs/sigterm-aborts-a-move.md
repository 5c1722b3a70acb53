# SIGTERM aborted moves that the stopping server was working on

## How it showed

Promise P114 says that no edit fails when a server gets SIGTERM. On saturated cores, a move that was sent 0.2 s before the server's exit was `aborted`. Nothing was lost, and the move could be made again.

Found by the check of the promises, once, on real servers. In the simulator, with disks that take 320 ms for each operation, 18 moves of 720 were aborted, and none without the signal.

## Cause

A stopping server waited for its own clients' requests and for its groups, but not for the calls that other servers had forwarded to it. A move's coordinator and its voters keep their place in it only in memory.
When one of them exited, the move had to wait for the failure to be detected. With slow disks that took longer than the voters wait for a decision, or the decider for a vote.

## Fix

The server counts the multi-board edits and the requests for votes that it has taken from peers and not yet answered (`RpcServer`). `GracefulShutdown` waits until there are none, for at most 5 s.

This only delays the exit. To the other servers the stop is still an ordinary crash, so no guarantee of safety depends on it.

## Test

`ShutdownAmidMovesTest`.

## Cost

A stop can take up to 5 s longer, within the same limit of 20 s. No format or protocol changes.

## What is left

The wait is bounded. If all the other members are slow too, peers may go on sending moves to the stopping server, and one that is under way after the 5 s meets a crash, as before. The first case was not run again on real servers, where it did not repeat in 20 stops even without the fix.

There is no test of the bound, because it could not be reached in the simulator. With disks that took 320 to 410 ms for each operation, the stopping server always exited within about 3 s.
From 350 ms on, some moves were aborted even without the signal, and often more with it: at 380 ms, 4 to 60 of 340 against none. A trace at 410 ms showed that they begin over a second after the stopping server has exited. The two remaining members then count as out of touch at times, evidently for their slow disks, and the decider needs both. Its voter falls in doubt, and votes no. Such disks are a second fault, which P114 excludes.

## The attempt to break it

A tester stopped and restarted four real servers, and drained one, amid 2,672 moves. All were confirmed, and each stop took under 2 s. Slow disks were not tried on real servers.
