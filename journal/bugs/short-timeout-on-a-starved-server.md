What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# A starved server refuses an edit with a very short timeout, also during a drain

## How it showed

In the most starved run of the torture, an edit with a timeout of 106 ms was refused as `overloaded` during a drain, which is to fail no edit (P102). The edit had no effect.

Found by the outside check of the promises.

## Cause

The gateway refuses an edit whose timeout [has passed in its socket](timeout-starts-late.md), or that has then waited for the protocol thread for over half of the rest (`ServiceBridge.submitInTime`).
The record does not say which of the two it was. The drain has no part in either, except that it adds work.

## Fix

There is none. A server that gets the processor only when the timeout has passed must answer at once (P50), and cannot have confirmed the edit. Two changes were considered, and not built.

- It could start the edit all the same, and answer `unknown`. The torture's check would accept that, but the client would know less than a refusal tells it, and a server that is behind would take on work for which nobody waits.
- It could start every edit that has any time left. That narrows the case and does not end it, and the refusal at half time is what [drains the queue](../decisions/server-threads.md) of a server that is behind.

## Test

`StarvedGatewayTest.anEditWithAVeryShortTimeoutIsNotRefused` is expected to fail. It holds the gateway's thread up for 200 ms of simulated time, and needs no drain.

## Cost

None, since nothing has changed. A client avoids it with a timeout that is longer than its servers' pauses, or by sending the edit again, as both client libraries do.
