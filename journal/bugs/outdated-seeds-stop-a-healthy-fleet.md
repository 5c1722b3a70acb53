# Another use of the former seeds' machines stopped a healthy fleet

## How it showed

The [check for survivors of a restore](survivors-after-a-restore.md) stopped running servers of a healthy cluster, with no partition, in five ways. Each needs a second cluster with the same secret.

1. A trial restore ran on seeds that had been removed. Servers with an excerpt stopped, as did all that listed their seeds by host name.
2. A trial restore ran under other names, on seeds that had only been drained.
3. A trial restore began in the first seconds of seeds that had long been down, before the directory called them back.
4. A server had joined through its one remaining seed, and the other two addresses went to another cluster later.
5. The same happened to a server that was upgraded from format 7 while most of its seeds were gone.

Conversely, survivors that listed their seeds by host name did not stop after the restore of an older backup.

Found by a reviewer who tried to break [an earlier fix](survivors-after-a-restore.md#the-attempt-to-break-it).

## Cause

The check looked for the seed's address in the server's own mirror. An excerpt lacks most servers, and no mirror has an alias. Any restore from this cluster counted as its successor, and an older identity as one that had never seen its seeds.

## Fix

- A server with an excerpt asks a keeper for the list of servers, and a seed is also looked up by the address that it advertises.
- A restored cluster is the successor only if it runs under this cluster's names, or this cluster's directory does not answer for 30 s.
- The directory's members call every server that is listed at a seed's address four times a second, so that such a restore is refused.
- A server that joined before format 8 counts its seeds as seen once it has registered.

## Test

`OutdatedSeedsTest`.

## Cost

One more question between servers. A survivor or a stray folder with only an excerpt runs for up to 30 s longer, if its directory is silent and has not been taken over.
Survivors that hold a working directory no longer stop for a restore under other names, which they cannot tell from a trial.
