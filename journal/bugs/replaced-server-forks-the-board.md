The wait that this fix left is closed by [a later decision](../decisions/replacement-is-final.md).

# A replaced server that still ran forked its boards

## How it showed

A machine froze or was cut off, and its server was started elsewhere with an empty disk. When the first process woke, it made a majority with a peer
that had restarted since, or with a second such process. Both sides confirmed different edits as one `seq`, and one side's were lost.

Found by the review of `c04ea8f6`.

## Cause

A process stayed *proven* for life, even after the group had flushed its successor, so one name voted in two disjoint majorities.
The only guard was each link's list of retired incarnations, which is in memory, and exists only at peers that met both.

## Fix

A proposal now lists the processes that are not proven and that its view may name, with the identity of each log that is not intact (`Admissions`).
Reporters log that list with their promise and repeat it in later reports, and a member takes it over when it is flushed. A voter counts as not intact if
another log was admitted in its name after its last flush. It counts as no more than intact if another process was.

Why that is enough, for a roster of n with majority m:

1. Whichever quorum rule admits a process that is not proven, at least m of the n - 1 *other* servers have reported, or all of them.
2. A majority that includes the predecessor has m - 1 of those n - 1, and m + (m - 1) > n - 1. So the two sets share a server.
3. That server has promised the admitting view. It acknowledges nothing in the predecessor's view and answers no read round there, and its report for any higher number shows the admission.
4. If that server has since been replaced itself, its successor took the admissions over when it was flushed, and counted for nothing before. If it is present as its own predecessor,
   apply the argument to whichever of the two admissions came first.
5. A rule that counts disks that may be old needs one more member, so the sets share two, of which one remembers.
6. Neighbouring rosters' majorities intersect too, and never in the admitted server, which is not among the m. The flush carries the admissions along the chain of rosters,
   and a quorum [needs a member that was flushed under its roster](replaced-server-skips-rosters.md).

The admission has to be logged with the promise. If it were only in the view, the successor and one peer could install that view while the other peer had not logged it; the model's `LOG_ONLY_WITH_VIEW` shows the fork.

An ordinary restart keeps its log's identity, so restarts of all servers work as before, however often they interrupt a view change.
The first version let a coordinator that had not noticed a predecessor's death admit it again, which discounted the rightful successor and stalled seed 2507.
A process is now admitted only once its promise has reached every rival's admission that the coordinator knows of.

## Test

`ReplacedServerTest` and `AdmissionsTest`; the model `testing/spec/two-processes.pml`, whose variant `TRUST_REPLACED` is the old rule;
and the random faults `REPLACEMENT` and `WAKING`, which fork a board under the old rule in 4 of the first 100 seeds that may have them.

## Cost

Disk format 8 and wire 5: a replica's hard state, proposals, reports and full statuses grow by up to about 30 bytes for each server, and each flush rewrites the hard state, in the same sync.
There is no further round trip. A server with an empty disk that joins a stalled group may need a second view change.

## What is left

- A first process that is not stopped at once may be proposed again, [if the directory does not list its successor yet](dead-predecessor-is-taken-back.md). The successor then counts as lost until it is flushed together with the member that logged that proposal.
  If another disk is lost in that time, the board waits for the operator, since nobody can tell what the first process logged.
  `ReplacedServerTest.aFirstProcessThatWasTakenBackAndEndsAsAnotherDiskIsLostDoesNotStopTheGroup` shows that, and is expected to fail. No fix is possible without weakening a quorum rule. Let D, E and F's first process form a view while F's successor is cut off.
  In one run nothing more happens. In another, D and the first process confirm an edit that has not reached E. Then D's disk is lost and the first process ends. E and the successor hold the same in both runs, so if they went on in the first, they would lose that edit in the second.
  Never letting a replaced process back would avoid this wait, and cause another: if the successor is the one that dies, the first process could not restore the board's majority. A proposal is already made only when a quorum is present, so a first process that reaches one member of three discounts nobody.
- A *copied* disk is an old disk for as long as both copies may run, and a group bears only one. Starting the successor from an old image of the first disk makes such a copy.
- Two first processes [and an old disk](replaced-servers-and-an-old-disk.md) passed for the whole roster. That is fixed unless one of them has restarted and the directory cannot tell.
- If a server's disk is wiped twice within one view change, a proposal from members that missed that change [may still discount](stale-proposal-discounts-a-log.md) the newer log. That log then counts as lost until its next flush, which is safe.
- After a mistaken `accept-loss`, the side that was declared lost has admitted nobody, and works until it is [told to stop](replaced-server-is-never-told.md).

## The attempt to break it

The argument above was checked against the code for roster changes, foundings, erased replicas, `vouch` and folders of format 7.
A separate random driver mixed up to four replacements, or one copied disk, with drains, resizes, interrupted roster changes, slow links and sleeping members, on boards of 3, 4, 5 and 9 replicas and on the directory.
Its first processes ignored all notices and could be taken back.

Two forks were found and fixed, both through roster changes: [a learner that was not admitted again](returning-learner-is-not-admitted.md), and [a process that skipped rosters](replaced-server-skips-rosters.md).
After those fixes, about 3,000 runs of that driver and 3,500 seeds with `REPLACEMENT` broke no order and lost no edit.

One fault of the simulator was mended: a server that stops itself is no longer taken to have synced that turn's changes.

The random faults were at first off by default, because one in 1,500 of their seeds failed. Eleven of those were traced, and had four causes, all in the simulator:

| symptom | cause | correction |
| --- | --- | --- |
| An edit was `expired` after all clocks were set back. | The clock of a replaced machine stayed days ahead, unknown to the checker, and that machine answered. | A server's clock is set on all of its machines. |
| A server was blamed for `not_a_replica`. | The checker took the status of the first process for that of its successor. | `HonestErrors` ignores it. |
| A new board waited for the operator. | A first process founded it and was switched off, and a second founder had crashed before it synced. That is two lost disks of three. | The operator accepts that loss, as it does for any roster that is half empty. |
| A board waited for the operator. | A member that was cut off proposed a first process again, and the fault then took another disk before the successor was flushed. | The successor's disk counts as bad until each group has had its whole roster in one view. |

The faults no longer restart the successor or the witness when a first process ends. Those restarts had hidden [a successor that stayed without a link](successor-shut-out-for-good.md).
