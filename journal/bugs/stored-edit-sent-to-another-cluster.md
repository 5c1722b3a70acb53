# A stored edit was sent to another cluster

## How it showed

One site had pages for a training cluster and a real one. A deletion that was left on the first page removed an item of the real cluster.

Found by an independent test that built an application on the client, in Chromium.

## Cause

A row had a subject, but no cluster.

## Fix

A row has its client's URLs, and the part of the cluster's id that restores keep. The WebSocket's `cluster` answer now has that id, as the API said. `connect` waits for no server, so it takes rows by their URLs. It sends none whose id differs from the one that the server then tells, and also takes those that have this id under other URLs.

## Cost

A restored edit waits for the `cluster` answer. At first the URLs counted wherever an id was missing, and a row of `4ee577bd`, which has neither, went to the next client of its subject. Both were guesses. A restored edit now waits until a server tells the id, and one that may have met a cluster without recording it is reported as unknown. Only an edit that was made before any server answered is meant for whatever is at its URLs.

## Test

`tabs.test.ts`: "is not sent to another cluster" and "an edit that was stored without its cluster is reported once, and is not sent". `servers.test.ts` checks the id.
