# Recoveries and foundings that no server can tell apart

**Decision:** The cases below stay open. Each has a twin in which the deciding servers have the same disks and settings, and get the same datagrams, but in which Tessera has promised the opposite. A rule that mends one breaks the other.

## The proofs

| Case | Its twin | What tells them apart |
| --- | --- | --- |
| `init` reaches wiped seeds that are cut off, and must found nothing. | The cluster was torn down, and is founded afresh with the same command lines. `init` must succeed. | Only the operator: `--cluster`. |
| An empty server's seeds are another cluster's, with the same secret. | It is meant to join that cluster. | `--cluster`, or a secret for each cluster. |
| Servers of cluster X find their seeds in cluster Y, because `init` ran on the wiped seeds. Y must stop. | Y was there first. X was founded by mistake on empty folders, and the seeds have got their first folders back. X must stop. | Only the times of the two foundings, which is why clocks decide. Neither side erases anything. |
| The network has just healed between two directories, and the old side confirms an edit. | The cut lasts, and nobody has given a command. A majority must confirm edits. | Nothing, until the first datagram crosses. A lease would have to be granted by the minority, which would make every board depend on it. |
| A restored cluster has other addresses, and the old one goes on. | It is a drill beside a healthy fleet. | Only the operator, who must stop the old servers. |
| A recovered directory denies a board on servers that it never knew, and that nobody has named. | No such server ever joined, and the name must be free. | Naming them in `--lost`. |

A file outside the data folder, which remembers the cluster, does not help the first case: it is there in the twin too. It would refuse the usual way of starting afresh, and a replaced machine would lack it. [The pin](pinning-the-cluster.md) is that memory, in a place that the operator controls.

The time in which both sides confirm is shorter now, because [no server serves with the votes of a fenced one](../bugs/server-wakes-beside-a-fenced-one.md).

## A review of the proofs

Each twin is real. But a proof holds only if the twin's outcome is needed, and three of them rest on a convenience that we chose.

| Case | Finding |
| --- | --- |
| Wiped seeds | It holds for replaced machines. For a machine that has lost only its data folder it is a choice: a file outside the folder could refuse `init`, and founding afresh would then need a flag. |
| Another cluster's seeds | It holds, with the same exception. |
| Two foundings | It holds. Clocks are a choice, since both clusters could be fenced until a command. |
| A trial restore | It was a choice, and [a restore is now told](replacing-a-cluster.md) whether it replaces the cluster. |
| A healed network | It holds until the first datagram arrives. It does not cover the seconds that a meeting then takes. |
| Other addresses | It holds. |
| Unknown servers | It holds, unless no name is ever free again without a command. |

Two related cases need no proof. A sole seed on an old disk now waits for `vouch`, and two sides of a library group that were given one era are ordered when they meet.

## Designs that were considered, and not built

These cases are not impossible. The designs were judged by argument only.

- **An unedited survivor could give way** to the majority that was only cut off, in a further era. That would be [the contest](issued-eras.md) that was removed. It now [redoes their edits](../bugs/unedited-survivor-drops-confirmed-edits.md) instead.
- **A kept copy could be replicated,** or moved by a drain. Loading its state as a board would lose its history, which is what tells the operator what to redo. It needs a transfer of a set-aside log with its archive. Until then a drain does not clear its server.
- **An adoption could issue an era above the one that it sets aside,** so that the other side's watches go on. A `seq` must never go back, and clients take an ended watch for a deletion, so nothing less will do.
  But an era needs a report from each member, so a failure during it would stall a board that had worked. We were wrong that nothing less will do: [`seq` can jump without an era](../bugs/watch-stalls-after-an-adoption.md).
