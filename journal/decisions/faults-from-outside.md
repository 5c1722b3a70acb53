# How the benchmark injects faults and judges the results

**Decision:** The benchmark injects faults through the kernel (firewall rules, frozen file systems and CPU quotas), so
the server needs no test switches. Each workload states its limits as data, and a figure that could not be measured
counts as a miss. **Commit:** `ed3c6ee`. **Status:** still holds.

**The problem.** We wanted to measure real servers under stalled disks, packet loss and slow receivers, at any commit,
with a verdict that does not depend on someone reading a plot.

**Limits are data, and figures are code.** A named workload is a few lines: a fault, and its
`must.…` limits. `RequirementChecks` computes every figure from the saved report alone, so it is tested on made-up
runs. What could not be measured is a miss.

**The kernel does the harm**, so the server has no switch for it, and any past commit can be the victim.
Each harm is held by a small shell that undoes it when its input closes. A run that is killed therefore
leaves no frozen file system or firewall rule behind.

| harm | chosen | not chosen |
| --- | --- | --- |
| a stalled disk | `fsfreeze` of a loop mount, whose calm syncs cost the victim a little more | Freezing the real disk stalls every server, and the machine. |
| loss, silence | nftables on input, by address and port | `tc` on loopback would queue everybody's traffic. |
| a slow receiver | Both a CPU quota and a policer of incoming bytes | Only one: they are different illnesses. With 5 servers at 500 edits/s, bystanders' p99 was 1.07 times its calm value under the first, and 673 times under the second. |

**Two figures that would have lied.** The flush's extra datagrams can't be told from the noise of 50,000
edits/s, so `flush` counts them at 30 edits/s. And a run on a crowded machine "held" its p99 at 0.21 times the
calm's, because the calm's was 7 s. A ratio to a calm of 50 ms or more is now a miss.

**The peers.** SOFAJRaft ships no log that groups share, but has an interface for one. `SharedLog` puts all of
a server's groups in one RocksDB, as Apache Ignite does. In one short check with 20 groups on 6 busy cores it
peaked at 152,000 writes/s, against 126,000 with the stock log. That shows that it runs, and no more.
