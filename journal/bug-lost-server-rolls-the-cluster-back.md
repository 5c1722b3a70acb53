# A server that was declared lost came back, and rolled the cluster back

## How it showed

s3 went on alone by `accept-loss`, and died. s1 and s2 came back and went on, by `accept-loss` or by `vouch`. s3 was removed, and edits were confirmed.
When s3 started again, every other server set its copies aside and took s3's, the directory's too.

## Cause

Of two chains of rosters, the one with the higher era prevailed. An era follows from the first survivor's rank, and a `vouch` begins none, so it says nothing about which came later.

## Fix

The two sides never hear of each other, and each may have declared the other lost, so only a clock can order the operator's choices. A roster now carries a `Mandate`: the time of the
last `accept-loss`, `vouch` or `server remove` on its chain. A replica refuses a roster of another chain with an earlier mandate, and ignores the peers that go by it.
Its group then overtakes the rival's era by an ordinary roster change (`RivalChains`), so that mirrors, tombstones and the rival's replicas yield by their usual rule.
That needs a quorum, so one stray disk with a late mandate erases nothing. A working group also overrules a sole survivor that it has replaced by itself.

## Test

`SoleSurvivorTest.aFormerSoleSurvivorThatReturnsRollsNothingBack`, `survivorsThatWereRemovedRollNothingBack` and `aSoleSurvivorThatWasReplacedByServersThatHadOnlyPausedRollsNothingBack`.

## Cost

Some 20 bytes in the roster of a board on which an operator has intervened (disk format 8, wire 5), and one more view change after a `vouch`.

## What is left

If the two servers' clocks differ by more than the time between the two commands, the earlier choice prevails.
A replica of the later chain that returns without a quorum neither prevails nor yields. Its server must be wiped, and until then the earlier chain serves the board if it has a quorum (`SoleSurvivorTest.aLoneReplicaOfTheLaterChoiceIsNotLeftOutForGood`, expected to fail).
Yielding would erase the later edits although a quorum may yet return, and prevailing would let one stray disk erase a working board.

Servers that were declared lost, and are a quorum behind a partition, still confirm edits. They see exactly what they would see had no command been given, and then they must work.
When both sides have confirmed edits, no single order has them all. The other side's edits are only in the copies that are set aside.
`SoleSurvivorTest.serversThatWereDeclaredLostAndRestartTogetherLoseNoEdit` shows that, and is expected to fail.

## The attempt to break it

Random stories were run in the simulator: five to seven servers, rosters of three and five, and two or three sides in turn, each rescued by `vouch` or `accept-loss`, until all servers came back in a random order.
They showed that [two sides might never meet](bug-rival-sides-never-meet.md), and that [a later rescue chose the overruled copy](bug-rescue-chose-the-overruled-copy.md). Reading found that [a removal was dated too late](bug-late-removal-outranks-a-loss.md).
They also showed that the open case needs no partition: four of five servers that restart while the survivor is down confirm edits, and lose them when it returns.
By reading, the rule for a replaced sole survivor also discards that survivor's edits if the other side has confirmed none.
