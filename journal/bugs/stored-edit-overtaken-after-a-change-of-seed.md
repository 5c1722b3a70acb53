# A stored edit was overtaken after a change of seed

## How it showed

A page with an unanswered edit was reloaded with another server of the same cluster as its seed, and made an edit at once. The stored edit was applied after that one.

Found by an independent test of the clients' fixes, on real servers.

## Cause

An edit that was stored under other URLs is [known by its cluster's id](stored-edit-sent-to-another-cluster.md). The client looked for older edits before any server had told it that id.

## Fix

It looks again just before it first names an edit, when a server has answered, and waits for the `cluster` answer that is then on its way. If that request fails, only the URLs count.

Looking only then failed: a third tab could take the older edit first, and send it beside the new one.

## Cost

With a store, a client's first edit waits for that answer.

## Test

`tabs.test.ts`: "goes before the first edit of a client that has another seed".
