# A client that pipelined requests and then closed its half got no last answer

## How it showed

The last request was never answered, and the server logged a stack trace, which a stranger could cause without a token.

Found by a tester who tried to break the [fix for the gateway's budget](backup-requests-leak-the-gateways-budget.md), on real servers.

## Cause

The connection switched reading on again when it took up the last request. Epoll no longer watched the socket, since its input had ended, and Netty threw.

## Fix

Reading is left alone once the input has ended. An upgrade that has waited its turn until then closes the connection.
The first version of the fix lacked that, and left WebSockets open whose clients had gone.

## Test

`HttpApiTest.aClientThatHasFinishedSendingGetsTheAnswerToItsLastPipelinedRequest` and `aConnectionIsClosedIfItsInputEndsWhileAnUpgradeWaitsItsTurn`.

## Cost

None.

## The attempt to break it

Every answer arrived in 720 such pipelines, over plain TCP and TLS, except after a `close_notify` of TLS 1.2, which by that standard drops them. After a fuzz of 10,000 connections, none was left open.
