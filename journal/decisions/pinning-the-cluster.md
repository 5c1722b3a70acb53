# Pinning a server to its cluster

## The problem

Three faults had one cause: an empty disk says nothing. `init` founded a second cluster [on wiped seeds that were cut off](../bugs/wiped-seeds.md), or [through redirected greetings](../bugs/reflected-greetings.md), and
[a namesake joined the wrong cluster](../bugs/namesake-joins-through-its-groups.md). In each case the server sees exactly what it would see in a correct procedure, so no rule can tell the two apart. The missing fact has to be kept outside the data folder.

## Options

- **A file that the server writes outside its folder.** It needs no operator, but a replaced machine or container lacks it, and the unit lets a server write nowhere else.
- **An id that is derived from the secret.** The namesake's two clusters share their secret, and wiped seeds still would not know that their cluster had been founded.
- **A flag with the whole id.** A restore and a recovered directory take a new id, so every server's settings would have to change in the middle of an emergency.
- **A flag with the id, of which only the lineage is compared.** This was chosen. A separate value for the lineage was considered, but `/v1/cluster` of existing clusters already shows the id, and one value is easier to explain than two.

It cannot be the default, because the id does not exist before `init`.

## The design

`ClusterPin` refuses a folder of another lineage before any replica opens. The links treat other lineages as foreign while the server has no cluster, so it gets no session there, and no replica is offered to it.
It waits instead of stopping, since its own cluster may still call it.

A pinned server refuses `init` only at the request's deadline. A script that runs `init` after every start therefore still succeeds on a server that is about to join.

Refusing the request is not enough, because one seed founds the directory for all, and the others take part without being asked. Asking each seed first would add a step to every founding.
Instead an empty pinned seed sends the other seeds the claim that a running cluster would send. That already blocks `init`, and lets a restore through.

## Test

`PinnedClusterTest` has the three stories with the flag, a restore, a loss of the directory, and the namesake without the flag. `MistakenInitTest` runs the flag on real servers.
Without the flag, `WhichClusterTest` shows that a second cluster stops once the network heals, and that the old one goes on.

## What is left

Seeds that are not pinned can restore another cluster's backup onto one that is. That seed never serves the cluster, and the restore does not finish, but its folder must be emptied.
A trial restore has the lineage of its original, so the pin does not keep those two apart. Give it a secret of its own.
