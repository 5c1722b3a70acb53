# Unread downloads of the page hung the gateway, without a token

## How it showed

8,000 connections asked for the page's script and did not read it. `/healthz` was silent for minutes, as both event loops slept waiting for direct memory.

Found by the review of `c04ea8f6`.

## Cause

Each response is copied to direct memory, and was charged without asking whether there was room.

## Fix

The response to any request that changes nothing is replaced by a refusal if the budget has no room for it. Requests without a token get half of the budget. Reads with a token were refused at that same half, so that a stranger could shut them out, and now go on up to three quarters. Sharing one buffer would not have been enough, since TLS makes a copy for each connection. An origin, which a response repeats, is at most 300 characters.

## Test

`GatewayMemoryTest.downloadsAreRefusedWhileTooManyAreUnread` and `downloadsWithoutATokenLeaveRoomForReads`.

## Cost

During such a flood, the page may get 503 until the stalled readers are closed.
