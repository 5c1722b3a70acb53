# A board was full of a ship that had moved away

## How it showed

In an independent test, a default read showed a ship on its new board, and the old board then rejected a booking as `full`, which is final.

## Cause

The berth plan counted the room that its holds will take, and not the room that they will free.

## Fix

From format 12 on, an edit that might fit once the holds have ended is `held`. That covers calls, bytes, berths and cranes. The board asks the plan separately (`ShrinkingHolds`), so that older logs replay as they did.

## Test

`RoomOfHoldsTest`.

## Cost

An edit that finds a plan full while it has holds is evaluated twice.
