# A written-off board was 404 while it confirmed edits

## How it showed

It was a known issue, which an independent test reproduced. The board's servers were only cut off. Clients took the 404 for final, and the board later came back.

## Cause

Servers told each other that the board might return, but the gateway showed that answer as a missing board.

## Fix

The gateway shows it as `refused` until the board is deleted (`Answer.forClients`). Between servers the answer is unchanged, so mixed releases agree, and backups still leave the board out.

## Test

`WrittenOffBoardTest`. An older reproduction, of a decider that could not be deleted, expected the 404 while it set up its case. It now expects 503 there, and passes.

## Cost

Clients of a board that is really gone retry until an operator deletes it.
