# A replacement is final: no supplanted log completes a quorum

**Decision:** a log in whose name another log has been admitted completes no quorum, and a replaced process is taken back only after a restart, or once it has outlived its successor. A disk from before a wipe, beside another restart, therefore waits for an operator.
This replaces rules 2 to 4 of [the earlier fix](../bugs/replaced-servers-and-an-old-disk.md).

## The problem

Two replaced machines that still ran could fork a board together with one old disk, if the first had restarted. The earlier entry proves that no quorum rule can tell that case from a server on its own disk from before a wipe:
the three members have the same disks and get the same messages. So one of the two cases must lose. Either the first forks, or the second waits.

## The options

| Option | Result |
| --- | --- |
| Ask the directory whether it lists the restarted process, after every voter has started. This was the code. | It narrowed the fork without closing it. The directory's own group cannot ask, and a directory on the wrong side of the partition gives the wrong answer. It cost a barrier, a clock reading for each peer, and a wait whenever the directory was down. |
| Let no supplanted log complete the whole roster. | Chosen. Both expected failures of the fork pass. `two-processes.pml` already held for this rule, with an old disk and restarts, and its variant `RESTARTED_COMPLETES` shows the fork of the former code. |

The second option had been tried and dropped once, because 20 of 4,824 seeds then stalled. That weighed a wait against a fork as if they were alike. They are not: the wait loses nothing, is reported, and ends with one command.

A replaced process that still calls itself proven used to be taken back if the directory listed it, which happened when its successor had not yet registered. That discounted the successor, and caused two more known waits. It now stays out, and both of those expected failures pass.

## The price

In seeds 1 to 6,000, 56 groups waited for a supplanted log once the faults had ended. In each, the disk really was an old or a replaced one, the status named its server, and either a wipe or `vouch` ended the wait (`SupplantedLogs`).

The change removed `NameRegistry.isCompleteAfter`, its barrier at the directory, and the time at which each peer was met.

## Tests that changed

Three stories of `ReplacedServerTest` took a first process back. They now assert that it enters no view, and that the group goes on with its successor. Four had a disk from before a wipe, and now assert the wait, its report and its remedies.

## The rightful process can be the supplanted one

The first form of this rule kept a supplanted process out until it restarted. Three of 100,000 seeds then ended with a group that was one member short for good.

- In seeds 60018775 and 60053693, a server was wiped twice. A coordinator proposed to admit the first empty log, got its answer, and was paused. The second log joined a view with a lower number.
  The coordinator woke and finished its proposal, so the dead log had the later admission.
- In seed 60095639, a replaced process with an empty disk ran for 0.15 s, and a view of the directory named it.

The first guess was one more check in `Admissions.admit`, which would have been the fourth against a dead predecessor. The traces refuted it: both admissions were correct when they were made, and both processes had answered.
No rule can know that an admitted process is about to die. So the wait had to end by itself.

A process that a working group has taken for supplanted for 10 s now drops its claim to be proven (`SeekingPhase`). From then on it is treated as if it had restarted, which `two-processes.pml` allows at any moment (`RESTARTS`), so no quorum rule changes.
A successor that lives registers well within that time, and that stops the first process.
