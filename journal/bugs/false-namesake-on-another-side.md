# A server stopped for a namesake that did not exist

## How it showed

A server that had restarted on one side of the directory came to follow the other, and exited with "another server has taken the name". One of the [random runs with rival sides](../../testing/sim/README.md#rival-sides) showed it.

Found by the random simulator, in its runs with rival sides.

## Cause

The other side listed the server's earlier process. A server registered again in a later era, but two sides may be in the same one.

## Fix

It registers again whenever its mirror's history changes, which is the era together with the time of the accepted loss (`ServerRegistration`).

## Test

`RivalSidesTest.aServerThatComesToAnotherSideOfTheSameEraRegistersThere`.

## Cost

None.
