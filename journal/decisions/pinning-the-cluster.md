# Pinning a server to its cluster

## The problem

Three faults had one cause: an empty disk says nothing. `init` founded a second cluster [on wiped seeds that were cut off](../bugs/wiped-seeds.md), or [through redirected greetings](../bugs/reflected-greetings.md), and
[a namesake joined the wrong cluster](../bugs/namesake-joins-through-its-groups.md). In each case the server sees exactly what it would see in a correct procedure, so no rule can tell the two apart. The missing fact has to be kept outside the data folder.

## Options

- **A file that the server writes outside its folder.** It needs no operator, but a replaced machine or container lacks it. We first rejected it for that, and later added it as `--pin-file`, because a flag that must be set after `init` is easily forgotten.
  It has no default place. Beside the secret, a stale file would refuse a rightful `init` that reuses the secret, and a read-only secret would stop the start. In shared memory it would not outlast the reboot of a rebuilt machine.
- **An id that is derived from the secret.** The namesake's two clusters share their secret, and wiped seeds still would not know that their cluster had been founded.
- **A flag with the whole id.** A restore and a recovered directory take a new id, so every server's settings would have to change in the middle of an emergency.
- **A flag with the id, of which only the lineage is compared.** This was chosen. A separate value for the lineage was considered, but `/v1/cluster` of existing clusters already shows the id, and one value is easier to explain than two.

The flag cannot be the default, because the id does not exist before `init`. The shipped unit sets the file.

## The design

`ClusterPin` refuses a folder of another lineage before any replica opens. The links treat other lineages as foreign while the server has no cluster, so it gets no session there, and no replica is offered to it.
It waits instead of stopping, since its own cluster may still call it.

A pinned server refuses `init` only at the request's deadline. A script that runs `init` after every start therefore still succeeds on a server that is about to join.

Refusing the request is not enough, because one seed founds the directory for all, and the others take part without being asked. Asking each seed first would add a step to every founding.
Instead an empty pinned seed sends the other seeds the claim that a running cluster would send. That already blocks `init`, and lets a restore through.

## When a second cluster exists anyway

Its servers [used to stop](../bugs/wrong-cluster-reclaims-the-seeds.md), and told the operator to empty their folders, which held confirmed edits. They are now fenced, as after a restore, and `server adopt` makes kept copies of their boards.
That removed the notices by which a seed stopped its peers. Only a lone stray still stops.

The times of the foundings used to say which cluster was the second, so a site that was rebuilt without a source of time could stop the real one. Two facts now come first:

- A directory that works while most seeds are foreign reclaims them, whatever the times.
- A process that took part in a founding has had no other cluster, so any cluster that lists it is older. It reports the latest possible time, which earlier builds understand too.

Neither holds if the seeds held the first directory and have restarted. That state is the mirror image of seeds that get their first folders back while a mistaken cluster still runs on other servers, so no rule gets both right without a clock.
Fencing both would stop a healthy cluster whose clocks are right. There the clocks still choose who serves, and the operator can adopt in either direction.

Seeds that stay up needed one more rule: a fenced seed is no evidence against the other cluster. Without it, a server with no board would fence the real cluster after 30 s.

## Test

`PinnedClusterTest` has the three stories with the flag, a restore, a loss of the directory, and the namesake without the flag. `MistakenInitTest` runs the flag on real servers.
`PinFileTest` has the bad files. Without a pin, `ReclaimedSeedsTest` shows who is fenced, with right and wrong clocks, and that both clusters' edits can be read after an adoption.

A script that wipes and cuts off the seeds of six real servers still shows the 404 with the bare commands. It passes unchanged with `TESSERA_PIN_FILE` set.

## What is left

Seeds that are not pinned can restore another cluster's backup onto one that is. That seed never serves the cluster, and the restore does not finish, but its folder must be emptied.
A trial restore has the lineage of its original, so the pin does not keep those two apart. Give it a secret of its own.
