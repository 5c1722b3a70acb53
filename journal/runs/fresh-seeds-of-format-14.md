# Fresh seeds of format 14

At `3c6f77a9`, the 400 seeds from 95300000 passed. Each protocol change had also run on 100 to 800 seeds of its own.

One of those failed: 881000070, at about `68a7a2df`. The directory never regained a majority. This was read from the trace, and not replayed.

1. At 5.8 s a loss of power left C with a bad sector somewhere in its front log. C caught up, so `DiskAssumption` counted its disk as good again.
2. At 7.52 s the simulator wiped A.
3. At 7.54 s C restarted, met an unreadable stretch, and counted all its ledgers as damaged. Probably the same sector now lay under a write that it needed.

Only E was then intact, and waiting is the safe answer. But the front log had kept a sector that it had found bad, and [no longer does](../bugs/the-front-log-keeps-a-bad-sector.md).
