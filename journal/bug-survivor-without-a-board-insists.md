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
