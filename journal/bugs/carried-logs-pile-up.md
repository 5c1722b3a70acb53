# Copies of a ledger that was carried forward piled up

## How it showed

A replica that had spilled its entries pinned the oldest segment and kept growing. After a minute, reading one record took 128 s, and the board never recovered.

Found by the review of `c04ea8f6`.

## Cause

The log asks again every second. Each time `carryForward` read the whole ledger into memory, although the last read was still queued, and dropped the result if a record had been appended.

## Fix

`LedgerCarrier` copies a ledger in steps, as pieces that a last change adopts (`CARRIED`). A ledger has one copy under way, which survives appends,
and keeps its progress on a full disk. About one batch, or 256 frames, is in flight for the whole server.

## Test

`CarryForwardPileUpTest`, and `LogModelTest.theSameHoldsForLedgersThatAreCarriedForward` for crashes and damage.

## Cost

One new kind of frame in disk format 8.

## The attempt to break it

`LogModelTest` passed on 1,500 seeds in each mode. On a real server with a disk of 230 MB, two copies that the previous release had set aside and a new one were carried forward
while the server was killed eight times. `salvage` then gave the last state of each.
