# A server that cannot read its datagrams asks for fewer

**Decision:** While a server's socket stays backlogged with small datagrams, it names a *ration* in each of its own: the least time between two datagrams of that link, in both directions. The ration doubles from 80 ms to 1.28 s while the backlog lasts, and halves every 1.5 s without one. Datagrams with messages wait an eighth of it, and all timeouts of the link grow by four times the ration. **Status:** holds in the simulator.

## The problem

After a loss of power among [468 machines](../runs/full-size-again.md), a few slow ones installed no view for 90 s. In the simulator, 95% of such a machine's input was hellos, or as small as heartbeats. It queued for seconds, so the machine's echoes were too old for it to count as alive, and its lateness brought more probes and hellos.

## Options

`simulate starved --scene power --servers 18 --slowest-cost 11`, as in `CollapseTest`, on one seed:

| | longest wait |
| --- | --- |
| no rations | 38 s |
| [a fixed ration](../experiments/patches/rations-and-time-share.diff) of 1 s for 8 s, only while the server catches up and most neighbours are not busy | 20 s |
| a ration that doubles every 300 ms | 21 s |
| one that doubles every 100 ms | 20 s |
| every 300 ms, and the server's refusals make clients leave it for all boards (five seeds) | 16.5 to 19.0 s |
| the same, every 150 ms, which was chosen | 16.8 to 18.5 s, with half as many edits left 15 s after the power's return |

The fixed ration needed its two conditions because it was so costly: a server that was backlogged once, as after a pause, would have had timeouts twelve times as long for 14 s. One that grows by steps costs a short backlog 10 ms on each link, so it needs neither. It also covers a server that falls behind while it works.
With 90 servers and a machine that is 14 times slower, the longest wait was 42 s, before the last two changes. Without rations it had not ended after a minute.
Once the ration is at its longest, such a machine is busy with its real work, in code that is not yet compiled. Halving every 4 s instead of 1.5 s changed nothing.
