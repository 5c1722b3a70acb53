# Harborline at full size, a second time

**Decision:** none yet. **Status:** the runs are under way.

## The questions

- **99 one-core machines:** do lanes, the single sync, the archive's thread and the quick restarts keep the fleet's limits on machines that have one core, and a kernel and a disk of their own? One machine has too few cores for several cells of such servers at their full load.
- **800 of them:** does the fleet now recover from a surge, from a zone's loss and from a loss of power? [It did not the last time](earlier-measurements.md#on-separate-one-core-machines), although 99 did. Only that size has the busiest boards and the traffic between hundreds of unrelated servers.
- **99 again, in the calm:** the first run missed the limits on the p99. Which of the batching policy's waits decide it? Most of the cost of a packet or a sync is the hypervisor's there, so neither one machine nor the simulator can tell.
- **99 a third time:** does a server whose processor is being stolen avoid the calm's view changes by passing its tokens on? Only real hosts steal time in that way. The run also shows whether the new socket and file code works there, before 800 machines depend on it.
- **468 instead of 800:** no more than 500 machines were to be had. This size asks the same question as far as it can, with several boards at 2,000 edits a second and sixteen cells.
