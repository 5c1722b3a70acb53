# `/readyz` was 200 on an empty server that had copied nothing

## How it showed

The guide says to wait for `/readyz` before touching the next disk. An empty server was ready without a board that it was being drained of.
After `accept-loss`, the emptied servers were ready while a sole survivor had the only copy of every board. The next wipe lost confirmed edits.

Found by the review of `c04ea8f6`.

## Cause

Readiness counted only the boards whose recorded roster named the server, and left out those that it was leaving. A leaver still counts in its
roster's majority, and a forced roster drops a server without making up for its copy.

## Fix

`Readiness` counts a leaver until it has its tombstone. A server also records that its disk is **new**, until it has been ready once. While it is,
the server also waits for:

- the boards that are moving to it, which may have admitted it before the directory heard of that;
- every board that has fewer than three copies after an accepted loss, unless it holds one of them;
- the end of the directory's recovery, before which boards may be missing from it.

An excerpt contains one board with too few copies for as long as there is any, so the rule holds in large fleets at the cost of one entry.

## Test

`ReadinessTest`, with whole mirrors and with excerpts.

## Cost

While a board cannot grow again after `accept-loss`, no server with a new disk becomes ready, even one that is new to the fleet. Such servers work
all the same, and servers that have been ready before are not affected. The server's identity on disk has one more flag.

## The attempt to break it

`RollingWipeTest` replaces each disk the moment that the last server is ready, among resizes, drains, automatic replacement and restarts while filling, with and without excerpts.
On 150 seeds every server became ready, and every board went on. A server with a disk that is not empty [was ready too soon](lost-server-is-ready-too-soon.md) after `accept-loss`; that is fixed.
