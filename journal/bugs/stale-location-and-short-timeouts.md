# A board that had moved refused short timeouts for ever

## How it showed

An independent test of lanes drained all three servers of a board. A server with two lanes then refused every edit of it whose timeout was 100 ms or less. Separately, a server that reached no keeper found a board through one lane and refused it through another.

## Cause

A lane keeps other servers' boards in its own cache. It corrected an entry only for a request that had 94 ms left, and it never consulted the other lanes.

## Fix

A refusal now starts a lookup in the background if the request has no time for one. A lane whose lookup fails takes what another lane knows, and a lane that learns of a deletion tells all.

The lanes do not copy every location to each other, because each would then need room for all lanes' boards.

## Tests

`LocationsOfLanesTest`.

## Cost

The request that finds the entry stale or missing is still refused. The next one works.
