# A stored edit was sent to another cluster

## How it showed

One site had pages for a training cluster and a real one. A deletion that was left on the first page removed an item of the real cluster.

Found by an independent test that built an application on the client, in Chromium.

## Cause

A row had a subject, but no cluster.

## Fix

A row has its client's URLs, and the part of the cluster's id that restores keep. The WebSocket's `cluster` answer now has that id, as the API said. `connect` waits for no server, so it takes rows by their URLs. It sends none whose id differs from the one that the server then tells, and also takes those that have this id under other URLs.

## Cost

A restored edit waits for the `cluster` answer. Only the URLs count if a server tells no id, as one of an earlier release or one that cannot reach the directory. A row of an earlier release has neither, and goes to the next client of its subject, as it did.

## Test

`tabs.test.ts`: "is not sent to another cluster" and "an edit that an earlier release has stored is sent". `servers.test.ts` checks the id.
