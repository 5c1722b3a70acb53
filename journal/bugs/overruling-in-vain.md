# A replica that had overruled a survivor in vain stayed out for good

Servers no longer choose between sides. [The directory issues each era](../decisions/issued-eras.md) replaces this entry.

## How it showed

After two sides of a board had met, one server kept its old copy. The side that prevailed chose that server as a new member, and so never grew to its size. `status` showed a move that did not end.
One in 100 [random runs with rival sides](../../testing/sim/README.md#rival-sides) showed it. Restarting that server ended it.

Found by the random simulator, in its runs with rival sides.

## Cause

Each replica decides by itself, and in memory, to prevail over a later choice. Its group must then record that in a renewal. If the other members had failed or yielded meanwhile, the replica went on refusing the other chain, which could not know why.

## Fix

Such a claim lapses after 10 s without a renewal, and the operator's choice stands (`RivalChains.takeLapsedClaim`).

## Test

`RivalSidesTest.aReplicaThatOverrulesASoleSurvivorInVainYieldsToIt`.

## Cost

A side that loses its quorum within those seconds has its copies set aside, as it would after a restart.
