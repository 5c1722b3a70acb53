# Backups and restores used up the gateway's budget for good

## How it showed

With 1,000 empty boards and small heaps, the fifth backup and all later ones were refused, and so was every other command with the same token's subject, until the servers restarted.
A backup of 61 MB could not be restored on the servers that had held its boards.

Found by a tester of the operator's tools, on real servers. It came with the [limit on abandoned requests](abandoned-requests.md).

## Cause

A request that names its cluster takes two steps, and each step charged the request to the budget. Only the second charge was released.

## Fix

An HTTP exchange has one charge, however many steps it takes.

## Test

`BackupRoutingTest.anAnsweredRequestIsNoLongerChargedToTheGateway`.

## Cost

None.

## The attempt to break it

After 29,000 abusive HTTP and WebSocket connections under faults, the budgets for requests, unsent bytes and watches returned to zero. That run found [another bug](half-closed-pipeline-loses-its-last-answer.md).
