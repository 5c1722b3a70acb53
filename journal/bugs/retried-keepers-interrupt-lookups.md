# A server that had lost its keepers refused again every ten seconds

## How it showed

In the simulator, a server with an excerpt was cut off from its keepers, and turned to the directory's members. It then found boards again, but refused lookups for 1 to 3 s in every 10 s, for as long as its keepers stayed out of reach.
Creating a board and the operator's commands take the same path. Boards that it held or had used recently do not.

Found by the developer who wrote the expected failure for [the wait of a crowd](keepers-out-of-reach.md#what-is-left).

## Cause

A source that has failed is avoided for 10 s, and is then tried again. Questions went to the source that was being tried, and after that to six other keepers, but never to the members that had just been answering.

## Fix

Questions stay with the last source that accepted a watch, until it fails or another one accepts (`MirrorSubscriber.feeders`).

## Test

`LostKeepersTest.oneServerSoonFindsBoardsAndGoesOnDoingSoWhileItRetriesItsKeepers` and `manyServersDoSoOnceTheyHaveWaited`.

## Cost

While a server retries its keepers, the directory's members go on answering its questions. No server turns to them sooner than before. Its excerpt still stands still during each retry.

## The attempt to break it

With 67 real servers, one that was cut off from its keepers refused one lookup, and then none of 159. Cutting a seed off too, and healing, caused no refusal.
