# A past state held up the edits of other boards

## How it showed

One reader of an 8 MB past state, through a server without the board, made other boards' edits end `unknown`. A past state for a server that had died stayed queued, and large reads were refused.

Found by an independent test at the limits.

## Cause

`RpcServer.respond` lists the answers that travel as bulk, and the past state was not among them. It filled the stream of the edits' answers, which were then dropped. Only bulk streams are watched for dead peers.

## Fix

A past state travels as bulk, and its size is charged before it is encoded.

## Test

`AbsentReaderTest.aPastStateHoldsUpNoEditAndIsDroppedForADeadServer`.
