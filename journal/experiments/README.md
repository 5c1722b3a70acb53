# Experiments

`journal/index` writes this list.

- [The longest wait after a zone's loss](a-lost-zones-tail.md)
- [Trimming what the berth plan and the gateway cost an edit](app-and-gateway-costs.md)
- [Batching by how busy the core is](batching.md)
- [Pacing a busy server's threads to save wake-ups and system calls](beat.md)
- [Storing the berth plan in flat arrays](berth-plan-speed.md)
- [Busy boards share out their clients, and reserve their servers](busy-boards.md)
- [Drawing 2,000 ship visits in the browser while 2,000 edits a second arrive](chart-rendering.md)
- [Cheaper delivery: flat tables, packed clients, and a plan that is edited in place](cheaper-delivery.md)
- [Cheaper moves: four entries, three rounds, and a window of their own](cheaper-moves.md)
- [The Java client on Jackson and Netty's codec](client-on-libraries.md)
- [The cost of an edit on a board that is not in the CPU cache](cold-boards.md)
- [Choosing the garbage collector, the heap size and the JIT options](collector.md)
- [A simulator in which work takes time](cost-model.md)
- [Jumbo datagrams, a wider window for moves, and what else an edit's cost gave up](cost-of-an-edit.md)
- [A crowd of watchers shares one feed](crowds-of-watchers.md)
- [Limiting the datagram rate of a server with one core](datagram-budget.md)
- [Passing several datagrams through the kernel as one](datagram-trains.md)
- [The JVM's options, the heap and the pacing of a default server](default-settings.md)
- [Reads through members that reach only their sequencer](delegated-reads.md)
- [Bounding the directory's load](directory-load.md)
- [A busy token that moved behind a slow link](distant-token-taker.md)
- [Letting each message of a stable view visit only what it needs](fewer-visits.md)
- [Reducing the network traffic of a failover](flush-bytes.md)
- [Why nine servers had become slower, and what did not help](gaps-beside-a-merge.md)
- [What the gateway costs an edit](gateway-path.md)
- [Making the load generator cheaper](generator-speed.md)
- [A saturated server keeps its goodput](goodput.md)
- [Checkpoints of a large directory](large-checkpoints.md)
- [The last trims of an edit's cost, and the JVM's options once more](last-trims.md)
- [Moves when boards are late, or links are broken](late-boards.md)
- [Lean planners in the load generator](lean-planners.md)
- [A limit to measure against](limit-program.md)
- [Congestion control that tolerates light packet loss](link-loss.md)
- [One sync for each batch](one-sync.md)
- [Orders in batches, and why an edit's cost has no large part left](orders-in-batches.md)
- [Overlapping the cache misses of several groups](overlapping-misses.md)
- [Admission control under overload](overload.md)
- [Polling on a core of one's own](own-cores.md)
- [Placing busy boards by their load](placement-by-load.md)
- [Probes under packet loss](probes-under-loss.md)
- [Reused buffers in the links and the log](reused-buffers.md)
- [One protocol thread, plus a worker that applies edits](second-thread.md)
- [How a server's threads share its cores, and when they wait on purpose](sharing-cores.md)
- [Where the time of a failover goes](short-failovers.md)
- [A shorter path for a single edit](shorter-path.md)
- [An edit of the TypeScript client has one stage](stages-of-an-edit.md)
- [Why 150,000 edits a second collapsed on one machine](the-peak-on-one-machine.md)
- [Waiting for a spare segment](waiting-for-a-spare.md)
- [Who writes the front log, and what the slowest edits wait for](writer-beside-the-lanes.md)
