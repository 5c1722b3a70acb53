# A working side lost to unedited survivors if the board had had more than one accepted loss

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

Servers were declared lost by mistake, and went on confirming edits. Nobody edited the survivors, so the working side should have gone on. It was set aside at the heal in four cases:

1. The board had had a true loss long before, and the survivor was one of the servers of that loss.
2. The survivors were forced a second time, because one of them had died.
3. Two survivors were forced apart from each other, and returned in turn.
4. A sole survivor had restarted. The board then also waited for a `vouch`.

The edits remained in the copies that are set aside.

Found by a tester who tried to break [the previous fix](wrong-side-after-a-heal.md), on real servers.

## Cause

A roster recorded only its latest loss, so `Contest` guessed from that how two chains were related. It spared the servers of its own latest loss, and measured the survivors from theirs. A side that had overtaken another counted as unedited when it might contest, and as edited when it might concede.

A sole survivor that has restarted waits for the operator. It had not delivered the end of its log, so it could not tell whether it had an edit, and did not answer.

## Fix

A mandate now records its descent: which chain each of the last eight forced reconfigurations left, and at which `seq`. Two rosters therefore give the last chain that they have in common, and the point at which each left it (`Parting`). One rule replaces the guesses:

- A side contests if it may have an edit after the point at which the later choice left the common chain.
- A replica concedes if its side has made no edit in any era since that point. If the asker was forced too, the replica must also have no edit beyond the point at which the asker left.

That is safe because both have delivered the same up to the lower of the two points, and a replica that concedes has nothing but jumps of `seq` beyond what the asker has. Every server of the side must still concede, and a confirmed edit is on a majority of them.
A concession now depends on who asks, so a stance names both chains. Chains whose common past is not on record do not contest, and the later choice stands.

A side may meet several rivals at once. It keeps to the contest with the latest choice, and its renewal must outrank the latest choice as well as the highest era.
If the survivors are forced again before any edit, the servers of the first loss stay on record as lost. The comparison of tied boards would otherwise not ask them, and would take their shares for lost. The random runs found that.

A sole survivor that has restarted delivers the rest of its log when it is contested. It was a quorum by itself when it logged that, and it still serves nobody. What its board then waits to send is no client's edit, and does not keep it from answering.
Several survivors that have restarted, and cannot reach each other, deliver nothing. Each answers if the rest of its log has no message, and so no edit. The random runs found that too, in seeds 30000000541 and 30000000779.

## Test

`RepeatedLossTest`, and `ContestTest.aSoleSurvivorThatHasRestartedGivesWayUnlessItWasEdited`. The [random runs](../../testing/sim/README.md#rival-sides) have a new range with such stories.

## Cost

A roster takes some 15 bytes more for each loss after the first, up to eight (disk format 10 and wire 7), and a stance carries two rosters. More meetings begin with a contest, during which the board refuses clients.

A chain that was forced from a forced chain before disk format 10 has no descent. If it is still apart from its rival at the upgrade, it does not give way, although [at first it could](format-9-side-concedes-its-edits.md).

## What is left

The later choice still goes on in the cases that [the first entry](lost-server-rolls-the-cluster-back.md#what-is-left) lists. Among the survivors that do not answer is one of several that has restarted, cannot rejoin the others, and has a message in its log that it cannot yet deliver.
That message may be a confirmed edit or a rejected one, and only delivering it would tell, which takes a quorum. `RepeatedLossTest.survivorsThatHaveRestartedWithAnUndeliveredMessageGiveWay` shows it with a rejected edit, and is expected to fail.

One fix was tried: a survivor of a roster of two delivers the rest of its log when it is contested, as a sole survivor does, since every later view of that roster needs its log.
That test then passed. But in a second scenario the two were cut apart before an edit, and one of them applied that edit although it alone had logged it.
That breaks the rule that nothing is delivered before a majority has logged it, and it does nothing for three survivors, so it was not kept.
To concede without delivering is no fix either, because the message may be a confirmed edit, which would be set aside. What remains is to apply the message to a scratch copy of the board, or to have the contester relay the ends of the survivors' logs. Neither was tried.

An edited side also lost to an unedited one if it [was forced on a restarted server](side-forced-after-a-restart.md), or if the other [had first won against a third side](winner-inherits-a-time-of-choice.md). Those entries have the fixes.

A share of a move that the survivors finished after their first loss counts as an edit once they have begun another era, since a board counts such shares only for its latest (`UnderWayAtTheCutTest.aSecondLossCostsNoEditThatTheFirstWouldHaveSpared`).

Nobody can tell whether a restarted survivor's disk is an old copy. If it is, and its side has since grown and been edited, it concedes for that side. Both sides then have edits, and it is the later choice that is set aside (`RepeatedLossTest.anOldDiskOfASoleSurvivorDoesNotConcedeForItsSide`). The working side sees the same as when the disk is current, so one of the two cases must go wrong, and a plain restart is by far the likelier. Both tests are expected to fail.
