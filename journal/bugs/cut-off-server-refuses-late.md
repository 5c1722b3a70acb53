# A cut-off server took 1.5 s to refuse a board that it did not know

## How it showed

A server on the minority side of a partition missed the torture's limit of a second for a refusal.

Found by the timed torture.

## Cause

After its own keeper had refused, a server asked other keepers until 1.5 s had passed. A keeper itself could take 1.2 s, since it waits for the barrier under way, a pause, and its own barrier.

## Fix

That search ends after 900 ms (`DirectoryForwarder`). That alone left 10 of 15 seeds over a second. So a keeper that has found no majority in the last 5 s also gives a lookup only 750 ms (`DirectoryClient`), after which 41 of 41 passed.
Refusing at once was rejected: one keeper's refusal does not show that the others are cut off too, or that the directory is still away.

## Cost

A lookup whose first keeper is dead or cut off has less time for the others, so it is refused more often and has to be repeated.

## Test

`MinorityLookupTest`.

## What is left

The first keeper's answer is awaited for the request's whole timeout, since a slow keeper may yet succeed.
