# The TypeScript client never connected on a slow link, and the page stayed read-only after an outage

## How it showed

With a round trip of 400 ms no board opened, and a snapshot that took 14 s to arrive never loaded. After an outage Chromium delays new WebSockets, and the page
stayed read-only for three more minutes.

Found by the review of `c04ea8f6`.

## Cause

A connection that had not opened after 0.7 s was closed, and the next had no more time. A WebSocket shows only whole messages, so a large answer looked like
silence, of which a link tolerated at most 10 s.

## Fix

Work still fails over after 0.7 s, but the connection may go on opening for 10 s, and is used if it does. Each attempt at a read gets twice the time that has
passed since the first went unanswered, up to ten minutes. A watch that is lost three times in a row soon after it began, with no progress, is replaced by such
a read.

## Test

`web/client/test/outages.test.ts`, "on a slow link".

## Cost

A server that drops packets is dialled again after 10 s instead of 0.7 s. A read that follows a long silence takes longer to give up on a server that has
answered its hello and then freezes.

## The attempt to break it

In simulated time, a watch that resumes with a snapshot of 3 to 120 s caught up, whether the snapshot had its own frame or shared that of the answer
(`outages.test.ts`, "a watch that resumes"). Against real servers, a proxy added up to 900 ms to the round trip, held all bytes for up to 6 s, and cut connections. Every
edit had its outcome, and every copy ended live with the server's hash.
