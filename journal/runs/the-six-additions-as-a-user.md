# An independent test of the past, diffs, labels, the feed, search and the policy

Somebody who had not written them tried each promise of [the past](../../docs/past.md), [the catalog](../../docs/catalog.md), [the feed](../../docs/feed.md) and [the policy](../../docs/policy.md) on four real servers.
It found one fault, which is fixed, and no wrong answer.

## Each route

About 200 requests over HTTP, the WebSocket and the commands went to each server in turn, while one server was dead. They covered fields, status codes, narrow tokens, limits, bad input and repeats.

**The steps of a large diff could not be sent on.** Each was filled to within 2 KiB of an edit's limit. Python's `json.dumps` puts a space after each comma and colon, so two of three steps were 413, and the third was applied alone.
Several steps are now filled to three quarters (`StepsTest`). A diff that fits in one edit must stay atomic, so it can still fill it, and the manual says so.

These surprised the tester, and are as documented:

- A revert with an empty diff is confirmed at `ifSeq`, even if the board has moved on.
- An empty board counts as 17 KB, in the listing and for `maxBytes`.
- A time before a board was made gives its first state.
- A purged board's name cannot be used again, so a feed never meets two boards of one name.

## Under load

Six writers edited six boards, one ship moved between them, and further boards were made, deleted, brought back and purged. Each server was killed in turn, one for long enough that stand-ins could replace it.
One consumer read the whole feed, and another split into two parts midway. Both threw away 15% of their pages, as after a crash.

| check | count | wrong |
| --- | --- | --- |
| Edits in the feed, against the writers' answers and the watchers' hashes, with no gap or repeat | 15,541 | 0 |
| `created`, `deleted`, `undeleted` and `purged` events | 125 | 0 |
| Past states, against the hash that a watcher saw | 774 | 0 |
| Settled searches, which must show the ship once | 1,036 | 0 |

The load was light, at about 7,700 edits in all. Partitions, restores, accepted losses, expiry, the page, the client libraries and `backup export` were not tried.
