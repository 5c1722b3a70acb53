# The gateway's other buffers

## How it showed

They were found by listing every buffer, queue and cache in the server that a client can grow, after the other bugs of the gateway's memory. None was seen to kill a server.

Found by the developer who fixed the other bugs of the gateway's memory.

## Cause

Encoding an HTTP answer took over three times its size of the heap, none of it charged, and a read of eight boards may be 128 MiB. Lists of servers, pages of a backup's listing and pages of the audit log crossed to the event loop without a charge. Scrapes of `/metrics` queued without a bound once their clients had hung up.

## Fix

An answer is encoded once, into a direct buffer of the right size. The rest now have these bounds:

| what | bound |
| --- | --- |
| Connections, also those just accepted | `ConnectionLimiter` |
| Partial requests, frames, pipelines and TLS input | `SlowSenderGuard` |
| Handshakes that wait for a signature | A 16th of the heap |
| Calls to the service, their deadlines, and actions that wait for the audit log | `RequestCharge` |
| Answers on their way to the loop, and unread ones | The budget `unsent` |
| Watches, presence, long tokens, and the tasks that end them | The budget `watches` |
| Placements and lists of replicas; scrapes | Four, and 64, on each loop |
| Verified tokens; tokens with unknown keys | 16 Mi characters; 4,096 hashes |
| Unsynced audit records; records that retries share | 16 MiB; one minute's worth |
| Lines of the log | 8,192 |

## Test

`HttpResponsesTest`, and `GatewayMemoryTest` for the budgets, the limit on scrapes and the charges for lists.

## Cost

None.

## What is left

The reports of an admin's commands are charged only once they are encoded.

## The attempt to break it

A server with 256 MB of heap answered reads of eight full boards one at a time, but [died of 16 at once](reads-of-large-boards.md).
