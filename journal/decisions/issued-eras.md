# The directory issues each era, and no server chooses a side

**Decision:** After `accept-loss`, the highest era that the directory has issued goes on. Every other replica freezes, and is later kept as a copy. The contests between sides are deleted.
**Commit:** "groups: delete the contests, and freeze a superseded replica". **Status:** still holds.

## The problem

`accept-loss` is sometimes given by mistake, while the servers that it names are only cut off. The board then has two sides. At `b7cd8d86` the servers chose between them when they met.
The side that an operator had chosen last, by the wall clocks, went on, unless nobody had edited it, and boards that shared a move tried to choose alike.

That took about 1,300 lines, and never became right. Each fix made new cases, and the list of known issues went from 28 to 28, 31 and 39. Two mistaken losses hid confirmed edits on real servers.
A winner inherited a time of choice that no operator had given it. A survivor's last edits were given up, because its side counted as unedited. The entries that this one replaces tell each case.
They share one cause: two sides that cannot talk were each allowed to create authority, and a later meeting had to guess which had more.

## The design

An *era* is a board's life between two accepted losses. Only the directory creates one, by a conditional change of its own replicated state, so the eras of a board are totally ordered before any replica hears of them.
The first roster of an era carries a `Decree`: the issuer, the process that may begin it, the era of the log that it goes on from, and the lost servers. `Supersession` then has four rules.

1. A replica that hears of a later era, from any source, *enters* it if its log is empty, or if it is a survivor whose log is of the source era.
2. Any other replica *freezes*. It leaves its view, abandons its tickets, and logs the successor. It keeps its log.
3. Only the named process proposes the era's first view, and only once. That view needs a report from every survivor, as before.
4. A frozen replica asks the successor's servers, after 1, 2, 4 and then every 8 seconds. A member that holds the era's log *releases* it once the era has a second server, or when it invites that replica. Only then is the log set aside.

The price is that an unedited survivor no longer gives way. The other side's edits leave the board, and stay readable in a kept copy. Such a board now [redoes them](../bugs/unedited-survivor-drops-confirmed-edits.md). Recovering a board also needs the directory.
The directory itself has no issuer above it, so [a recovered directory is a new cluster](a-recovered-directory-is-a-new-cluster.md). A program that uses the library is its own issuer.

## Designs that were refuted

An executable model of one board on two to five servers searched all orders of losses, restarts, adoptions and one old disk, up to 1.6 million states. A second model did so for one move across two losses.
Both took groups to be perfect. A trial on the real code is the commit "recovery: a first trial of eras that the directory issues".

| Design | Evidence |
| --- | --- |
| Issue eras, but let a recovered directory keep the cluster's id. | This was the trial. On real servers, one former survivor that returned froze a working board. The model needs four steps: the old directory issues an era, a server hears of it, the directory is recovered without that server, and the two meet. The trial's random seeds did not catch it. |
| Set a superseded replica aside at once. | In the model, both other replicas hear of the era before it begins. If the survivor then dies, nothing is left to go on from. |
| Set it aside only once the successor has grown. | On three servers, the survivor can grow only onto the frozen ones, which wait for it to grow. The model finds that after the first command. |
| Let any process of the chosen server begin the era. | In the model, it restarts on a disk from before it began, and begins the era again with the same numbers. |
| Let a process forget which eras it has begun. | In the model, its era is set aside by `server adopt`, it rejoins the earlier one, and hears of its own era again. |
| Begin on the best copy alone, and let the other survivors join later. | In the model, an edit is confirmed on one disk although two have survived. |
| Let survivors of different eras compare their logs by view numbers. | In the model, a log of the earlier era wins, and a confirmed edit is in no copy. |
| Issue the era after the listed one. | In the model, a directory that is recovered from a stale copy issues an era that its ancestor had issued. Each recovery therefore starts a new block of 64. |
| Let every late server join a recovered directory by itself. | In the model, a late server's rightful replica freezes without any command. If it may also join a directory of one member, one stray server fences a working fleet. |
| Fence only when some directory works. | In the model, two sides serve while neither directory works. |
| Announce a move's commit before ratifying it. | In an earlier trial, a true loss halved 3 of 69 moves, against none of 84. The model halves one although the survivor has every edit. |

## What the trial got wrong

- **Freezing only changed the replica's status.** It stayed in its view, so it acknowledged entries and confirmed edits that were under way. It now has a phase of its own.
- **A frozen replica repeated outcomes.** A resend was answered `confirmed` from the table of outcomes, although the board lacked that edit. We had assumed that a stalled replica's table is always true, and `FreezingTest` showed otherwise.
- **Freezing was forgotten at a restart.** Two frozen replicas that restarted out of reach could be vouched for, and confirm edits that they had known to be doomed. The successor is now logged.
- **Only the adoption of the roster was tied to the named process.** The roster is logged, so a restarted process went on to begin the era. The right to propose is now held in memory alone.
- **Any status could release a log,** even that of an empty replica which had only heard of the era. A member now decides, since only it knows what it holds.

We also guessed that a later era would cure two sides that a program had given the same era. It does, unless it names survivors of both: their logs then count as one era's, and diverged in a scenario.
The decree names its source by number, because that is all that a survey reports. One directory never repeats a number, so this remains a rule for programs.

## An era that began behind the survey's back

We had let a survivor set aside a log of *any* other era than the source. Seed 52066992 refuted that. A repeated command surveyed a board whose era had not begun. The era then began on three of its five survivors, before the directory heard of it.
The command issued the next era from the old logs, and its starter, which had missed the first view, released the three. Any edit that they had confirmed meanwhile would have left the board, although no server was lost.

A survivor whose log is of a *later* issued era than the source now stays frozen. The first view needs its report, so that era never begins, and the command, when repeated, goes on from the later log.
A second survey before the directory's change would only narrow the gap, since the pending era can begin at any moment. The price is that the board waits for the repeated command.

## Folders of disk format 10

Old rosters carry a `Mandate`, which the directory's hash covers, so it is still read and written. Its era proves nothing: a forced side may have lost its contest, or never have met the other. We considered three rules.

| Rule | Result |
| --- | --- |
| The higher era goes on. | A survivor that was forced without the directory, and had been replaced, would roll a working board back at the upgrade. |
| Keep the contests for old rosters. | Nothing would be deleted. |
| The chain that the directory lists goes on. | Chosen. Any other freezes, and is released only by a member that works. |

That freeze is not logged, because a stale mirror may list the wrong chain for a while. The price is one `vouch` if the listed roster needs the frozen server for its first view after the upgrade.
Releasing it earlier would let a stale mirror set the rightful log aside. A program has no directory, so there an invitation from a working chain with a later epoch counts as the listing.
`OldLossesTest` starts folders that `b7cd8d86` wrote in each of these states.

## Tests

`FreezingTest`, `EraStartTest`, `UneditedSurvivorTest` and the library's `AcceptLossTest`. No quorum rule changed, and the Spin models have no forced rosters, so they are as they were.

## A starter that waited for better candidates

In seed 53003916 the best copy was on a wiped server that had caught up. As an era's starter it alone could propose, but it first gave its two intact peers their turns, as in any election.
That took longer than the operator waited before repeating the command, and each repeat issued a new era and began the wait again. A starter now waits for nobody.
