# A request with an unknown field is refused

**Decision.** Each kind of request lists its fields and URL parameters (`RequestKind`), and any other is 400 `unknown_field`. Names that begin with `x-` are the client's own. This holds.

## The problem

The gateway skipped what it did not know. An edit with `"dryRun": true` was applied, `?seq=0` gave the present state, and a misspelt `retaindays` left a board with seven days of history. Each answer was a success, so nobody would look for the mistake.

## The options

| Option | Verdict |
| --- | --- |
| Refuse only names that no request has. | One parser reads all requests, so this took one line. But `"confirm": false` on an edit, or `atLeast` on a read of several boards, would still be ignored. |
| A list for each kind of request. | Chosen. The parser notes each field as a bit, and one comparison checks an edit, without allocation. |
| Validate against the OpenAPI description. | That needs a tree for each request, and does not cover the WebSocket. A test checks instead that all which the description offers is taken. |

## What we had overlooked

- Routes without a body ignored one. A `DELETE` with `{"confirm": false}` deleted the board, and a command's `timeoutMs` counted only in the URL.
- The first version checked fields before rights, so a token without the right got 400 instead of 403. A right that the URL decides now comes first.
- An independent test found that a name which is given twice lost its first value, so an edit with two `boards` was confirmed without one of them. That is now `malformed`.
- Seven of our own tests sent one body to several routes, or posed as another `subject`. They now send each route its own fields, and expect the pose to be refused.

The probes and the page take any parameter, because a balancer's or an identity provider's additions must not fail them. JSON Patch demands that unknown members of an operation are ignored, so those still are.

A history's `after` that is ahead of the board is the same kind of mistake, and is 409. A replica says so only after a read barrier, since it might otherwise be the one that is behind.
