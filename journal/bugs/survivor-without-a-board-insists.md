# A survivor that had never received its board did not give way

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

A server was cut off 20 ms after a board was made, when it had the board's first view and not yet its first message. It was forced to go on, while the other servers confirmed edits.
At the heal their copies were set aside, and so were those of three boards that moves had tied to it. The edits remained only in those copies (P2).

If the other servers were really lost, such a survivor went on without a board, and refused every request for it for good (P112).

Found by the random simulator, in seed 30000100332.

## Cause

A board counted as unedited if its `seq` had not moved since its last jump. A replica that has no board yet makes no jump, so it insisted.
`accept-loss` had chosen that replica because it took any replica with a view for a copy.

## Fix

A board whose `seq` is 0 has no edit, and counts as unedited too (`Board.isUnchangedInEra`).

A replica that is not at work, and whose log has views but no message, now answers a survey as one that has no copy (`Group.hasOnlyViews`). So `accept-loss` does not go on from it.
If no other copy is left, the command says so, and writes the board off once it names the board and all of its servers.

The test is on what was logged, and not on what was delivered, so a replica that has restarted and has yet to deliver its first message is still a copy.
A log without a message has no edit to lose. A write-off erases nothing, and the board is listed again if a server returns with it.

## Test

`RepeatedLossTest.aSurvivorThatWasCutOffWhileTheBoardWasMadeGivesWay`, `aBoardThatNoSurvivorHasReceivedDoesNotRefuseForGood` and `aBoardThatNoSurvivorHasReceivedReturnsWithItsServers`.
`aSurvivorThatHasLoggedTheBoardButNotDeliveredItGoesOn` shows where the rule ends.

## Cost

`board show` lists such a replica as catching up, with no view. A board that an earlier version has already forced onto such a replica is not repaired.

## The attempt to break it

A tester forced restored, unedited and new boards onto a restarted sole survivor on real servers, and no copy was reported missing. Whether a run reached the case of a replica with views alone was not confirmed.
