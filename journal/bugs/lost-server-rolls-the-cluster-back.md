# A server that was declared lost came back, and rolled the cluster back

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

s3 went on alone by `accept-loss`, and died. s1 and s2 came back and went on, by `accept-loss` or by `vouch`. s3 was removed, and edits were confirmed.
When s3 started again, every other server set its copies aside and took s3's, the directory's too.

Found by the review of `c04ea8f6`.

## Cause

Of two chains of rosters, the one with the higher era prevailed. An era follows from the first survivor's rank, and a `vouch` begins none, so it says nothing about which came later.

## Fix

The two sides never hear of each other, and each may have declared the other lost, so only a clock can order the operator's choices. A roster now carries a `Mandate`: the time of the
last `accept-loss`, `vouch` or `server remove` on its chain. A replica refuses a roster of another chain with an earlier mandate, and ignores the peers that go by it.
Its group then overtakes the rival's era by an ordinary roster change (`RivalChains`), so that mirrors, tombstones and the rival's replicas yield by their usual rule.
That needs a quorum, so one stray disk with a late mandate erases nothing. A working group also overrules a sole survivor that it has replaced by itself, unless it has had no edit since the survivor was forced.

While the later chain has no quorum, it can neither prevail nor yield without erasing edits. It tells the earlier chain's servers once a second, and they refuse all clients. `status` names both sides, and the operator can go on with either.
A command is dated after every choice that its server has heard of, so a wrong clock does not defeat it. The copies that a losing side sets aside never expire, and `status`, a metric and an alert report them.

A side that was forced, and that nobody has edited since, gives way to a side that has worked on (`Contest`). Both stop serving, and the working side asks every server of the other. Only if all concede does it overtake them.
So a mistaken `accept-loss` loses no edit if only one side was used.

## Test

`SoleSurvivorTest.aFormerSoleSurvivorThatReturnsRollsNothingBack`, `survivorsThatWereRemovedRollNothingBack` and `aSoleSurvivorThatWasReplacedByServersThatHadOnlyPausedRollsNothingBack`.
`aLoneReplicaOfTheLaterChoiceIsNotLeftOutForGood`, `everyMemberOfTheEarlierChoiceWaitsOnceALoneReplicaOfTheLaterIsBack`, `aSoleSurvivorKeepsItsEditsIfThoseThatReplacedItHaveConfirmedNone`, `UneditedSurvivorTest`, and `SetAsideTest.aCopyThatWasDeclaredLostIsReportedAndNeverExpires`.

## Cost

Some 20 bytes in the roster of a board on which an operator has intervened (disk format 8, wire 5), and one more view change after a `vouch`.
A new message between replicas (wire 6). When two working sides meet, the board refuses clients for a round trip, or for up to 20 s if a server of the forced side is down.
Boards may end up on different sides, and a multi-board edit between them [half applied](boards-of-a-move-choose-different-sides.md#what-is-left).
One disk of a later choice stops a working board until an operator acts. A copy that was declared lost takes its room until its server is wiped.

## What is left

Servers that were declared lost, and are a quorum behind a partition or while the survivors are down, still confirm edits. When the sides meet, those edits are only in the copies that are set aside.
`SoleSurvivorTest.serversThatWereDeclaredLostAndRestartTogetherLoseNoEdit` shows that, and is expected to fail. No fix is possible, as three runs of a board on D to H show:

1. D, E, F and G restart, and H is cut off. No command is given. P9 and P11 demand that the four confirm an edit.
2. The four are gone for good. The operator accepts their loss, and P112 demands that H confirms an edit.
3. Both happen, on the two sides of a partition. The four see exactly run 1, and H and the operator see exactly run 2, so both edits are confirmed.

If the two edits book the same crane, no order contains both, and P2 or P3 fails. That is why those promises assume that nobody declares a working server lost.

The forced side also prevails, although only the other has edits, if one of its servers does not answer within 10 s, or if the other side is not at work when they meet.

For the same reason only clocks can order two commands whose sides never spoke: a run in which they come in the other order, with other clock errors, looks the same to every server.
If the clocks differ by more than the time between the commands, the earlier choice prevails, and it is the other side's edits that are set aside.

## The attempt to break it

Random stories were run in the simulator: five to seven servers, rosters of three and five, and two or three sides in turn, each rescued by `vouch` or `accept-loss`, until all servers came back in a random order.
They showed that [two sides might never meet](rival-sides-never-meet.md), and that [a later rescue chose the overruled copy](rescue-chose-the-overruled-copy.md). Reading found that [a removal was dated too late](late-removal-outranks-a-loss.md).
They also showed that the open case needs no partition: four of five servers that restart while the survivor is down confirm edits, and lose them when it returns.
By reading, the rule for a replaced sole survivor also discarded that survivor's edits if the other side had confirmed none, which is fixed.

A lone disk of the later choice was stopped, wiped and removed in the simulator, for a board and for the directory. One `vouch` ended the wait each time, unless a member had restarted or joined, which [left the others stalled](outranked-members-wait-for-good.md).
A move on the working side showed that [two boards can choose different sides](boards-of-a-move-choose-different-sides.md). The guide now says how to drop lost copies, which takes a wipe.
