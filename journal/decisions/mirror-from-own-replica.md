# Recovering the mirror from the server's own replica

**Decision:** While its mirror has no source, a server advances it to the state of its own replica of the directory. **Commit:** "discovery: recover the mirror from this server's own replica of the directory". **Status:** still holds, but the copy is no longer made only at the start (see the last section).

## The problem

Every operator's command needs a whole mirror, and a mirror is saved 100 ms after it changes. A restarted replica feeds no watch until its
group works again. So a survivor of the directory that had not saved its mirror, with no other keeper left, refused the `accept-loss` that would have made the group
work. [The work on eras](directory-eras.md) found this, and its tests waited a second to avoid it.
`theOnlyKeeperThatIsLeftAcceptsTheLossThoughItNeverSavedItsMirror` crashes the survivor at once, and failed on 4 of 4 seeds.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Sync the mirror before anything depends on it. | Its record can still be damaged. |
| Let commands read the replica instead of the mirror. | The links take addresses from the mirror, so the survey would find every other server silent. |
| Let a restarted replica serve watches. | That breaks promise 6 for clients, unless the directory becomes a special case in every board. |
| **Copy the replica's state into the mirror once, at the start.** | Chosen. No watch is open yet, so the two sources cannot conflict. |

A replica recovers only entries that its log marks as safe. Its state is thus one that the directory was in, which is all that a mirror promises.

## Limits

Nothing is copied from a replica that has logged a forced roster and not yet delivered its view, since its state may hold edits that were never confirmed.
Nothing can be copied from a replica that stopped before it knew the cluster's founding to be safe. If such a server also has no mirror, and every other keeper is
lost, the directory counts as having no copy left, and [is rebuilt from an excerpt](../bugs/every-keeper-lost.md).

## What a review found

[Another change](../runs/three-permanent-stalls.md) had solved the same problem at the same time, by copying the replica whenever the mirror has no watch.
We kept that one (`MirrorSubscriber.copyOwnReplica`), because it also covers a replica that advances after the start, and removed the copy at the start.
It took over one case from the removed code, an excerpt at the same `seq` as the replica, which no scenario covers yet. An excerpt that is ahead of the replica is
still not replaced. The scenarios of both changes pass on seeds 1 to 40, and both fail when the remaining copy is switched off.
