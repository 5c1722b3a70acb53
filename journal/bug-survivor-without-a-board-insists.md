# A survivor that had never received its board did not give way

## How it showed

A server was cut off 20 ms after a board was made, when it had the board's first view and not yet its first message. It was forced to go on, while the other servers confirmed edits.
At the heal their copies were set aside, and so were those of three boards that moves had tied to it. The edits remained only in those copies (P2).

Found by the random simulator, in seed 30000100332.

## Cause

A board counted as unedited if its `seq` had not moved since its last jump. A replica that has no board yet makes no jump, so it insisted.

## Fix

A board whose `seq` is 0 has no edit, and counts as unedited too (`Board.isUnchangedInEra`).

## Test

`RepeatedLossTest.aSurvivorThatWasCutOffWhileTheBoardWasMadeGivesWay`.

## Cost

None.

## What is left

If the other servers are really lost, such a survivor goes on without a board, and refuses every request for it. The command should write the board off, as it does one of which no replica is left.
It cannot tell this replica from one that has restarted and has yet to deliver its first message, and to write that one off would lose its edits.
`RepeatedLossTest.aBoardThatNoSurvivorHasReceivedDoesNotRefuseForGood` shows that, and is expected to fail. No fix has been tried.
