# Unread error answers killed a server, without a token

## How it showed

Three WebSockets sent malformed requests with long `ref`s and read slowly. A server with 512 MiB ran out of memory within 30 s.

Found by the review of `c04ea8f6`.

## Cause

`WebSocketSender` charged 256 bytes for an answer of any size. Also, a connection's allowance depended only on the number of connections when it was taken, so that the allowances could add up to over three budgets.

## Fix

Every message is charged at least its encoded size. Before a good hello, a socket may leave only its allowance unread. An allowance is now a share of what is left of one reserve. Queues and tables of a connection no longer keep their largest size.

## Test

`GatewayMemoryTest.anUnreadAnswerIsChargedAtItsSize`, `withoutATokenASocketMayLeaveLittleUnread` and `allowancesNeverAddUpToMoreThanTheBudget`.

## Cost

A budget's total is now read for every message. That was not measured.

## The attempt to break it

Nineteen floods ran for 7 s each against a real server with 256 MB of heap, without a token or with a read-only one: pings, tiny and nested frames, fragments, chunks, pipelines, long headers, reads, watches and presence.
No server died, and no charge was left afterwards. On a busy machine, floods of one-byte chunks or fragments from thousands of sockets kept the gateway from answering for up to 95 s after they had ended.
A second run, from 1,500 sockets for 5 s, left it silent for 6 s and 16 s, while it read the 3 to 4 GB that had been sent. SECURITY.md excludes such floods, and nothing was changed for them.
A later flood of one-byte chunks from 50 sockets delayed another client's edits by up to 8 s, and the server served normally afterwards.
