# A put or a revert reported success although the board had changed

## How it showed

With `--if-seq 1` on a board at `seq` 2, both said that there was nothing to change, and exited with 0. The route confirmed such a revert too. A put in steps exited with 0 although a colleague had edited between them. A put also dropped a call whose key was in its JSON file twice, and `--as-of 1799593370` was read as 1970.

Found by an independent test of the commands, on real servers without any fault.

## Cause

An empty diff sent nothing, so nothing checked its `ifSeq`. The command's JSON reader kept the last of two equal names.

## Fix

Both compare with the present state. Steps go on to their end, and the command then fails unless their `seq`s were consecutive. Equal names are an error, and so is a time of ten digits, in any request.

## Test

`UndoAndApplyTest.anEmptyDiffChecksItsSeqAndAFileMayNotHaveACallTwice`, and `PastAndDiffsTest.aRevertCanBeResentAndRespectsRights`.
