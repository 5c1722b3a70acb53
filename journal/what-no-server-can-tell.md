# Recoveries and foundings that no server can tell apart

**Decision:** The cases below stay open. Each has a twin in which the deciding servers have the same disks and settings, and get the same datagrams, but in which Tessera has promised the opposite. A rule that mends one breaks the other.

## The proofs

| Case | Its twin | What tells them apart |
| --- | --- | --- |
| `init` reaches wiped seeds that are cut off, and must found nothing. | The cluster was torn down, and is founded afresh with the same command lines. `init` must succeed. | Only the operator: `--cluster`. |
| An empty server's seeds are another cluster's, with the same secret. | It is meant to join that cluster. | `--cluster`, or a secret for each cluster. |
| Servers of cluster X find their seeds in cluster Y, because `init` ran on the wiped seeds. Y must stop. | Y was there first. X was founded by mistake on empty folders, and the seeds have got their first folders back. X must stop. | Only the times of the two foundings, which is why clocks decide. Neither side erases anything. |
| A trial restore runs with the live cluster's secret, and its seeds' names and addresses. | It is a real restore, and the survivors must be fenced. | A secret of its own. A fence is the safe choice, since it loses nothing and can be lifted. |
| The network has just healed between two directories, and the old side confirms an edit. | The cut lasts, and nobody has given a command. A majority must confirm edits. | Nothing, until the first datagram crosses. A lease would have to be granted by the minority, which would make every board depend on it. |
| A restored cluster has other addresses, and the old one goes on. | It is a drill beside a healthy fleet. | Only the operator, who must stop the old servers. |
| A recovered directory denies a board on servers that it never knew, and that nobody has named. | No such server ever joined, and the name must be free. | Naming them in `--lost`. |

A file outside the data folder, which remembers the cluster, does not help the first case: it is there in the twin too. It would refuse the usual way of starting afresh, and a replaced machine would lack it. [The pin](pinning-the-cluster.md) is that memory, in a place that the operator controls.

The time in which both sides confirm is shorter now, because [no server serves with the votes of a fenced one](bug-server-wakes-beside-a-fenced-one.md).

## Designs that were considered, and not built

These cases are not impossible. The designs were judged by argument only.

- **An unedited survivor could give way** to the majority that was only cut off. The directory would close the survivor's era by an entry that takes effect only if it has no edit, and then issue an era from the frozen replicas.
  Those would have to stay frozen until that is decided, and on three servers the survivor can grow only onto them. All boards that share a move would have to decide together, or the return would halve moves (`UneditedSurvivorTest`). That is [the contest](issued-eras.md) that was removed.
- **A kept copy could be replicated,** or moved by a drain. Loading its state as a board would lose its history, which is what tells the operator what to redo. It needs a transfer of a set-aside log with its archive. Until then a drain does not clear its server.
- **An adoption could issue an era above the one that it sets aside,** so that the other side's watches go on. A `seq` must never go back, and clients take an ended watch for a deletion, so nothing less will do.
  But an era needs a report from each member, so a failure during it would stall a board that had worked.
