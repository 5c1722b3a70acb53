# A deletion erased the board during an upgrade

## How it showed

A command or a library of `8cc89249` reached a server that still ran `7e778559`. That took `DELETE` for a purge, and ignored `ifSeq`, `seq`, the filters and `onlyIfSure`. A browser tab of that release likewise sent a stored edit without its `ifSeq`.

Found by independent tests of the operator's tools and of the clients.

## Cause

The API said to check `features` first, but none of the project's own clients did.

## Fix

`RequestGuards`, `Features` and `guards.ts` ask for the features once, and fail such a request as `not_possible`. A cluster lists a feature only after finalizing, so the answer holds for all its servers. Revisions are asked for by a route that older servers lack, so none is ever sent one.
A stored edit with `ifSeq`, and each later one of its client, has a marked subject, which older tabs skip.

## Test

`RequestGuardsTest`, `OtherRequestsTest`, `other-requests.test.ts` and `indexed-db.test.ts`.

## Cost

A session's first edit with `ifSeq` waits for one more answer, for which a server of a large fleet may need a keeper.
