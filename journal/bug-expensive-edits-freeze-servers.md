# A flood of small but expensive edits froze a board's servers

## How it showed

A writer booked calls with 1,000 cranes each, and sent 4,000 edits of 900 bytes that each moved 20 of them. Another subject's board confirmed nothing for 30 s.

## Cause

A replica applied all of its safe entries in one turn. The limits on edits in flight count bytes, but the work of an edit depends on the state.

## Fix

A replica stops delivering after 50 ms, and rests (`DeliveryPacer`). Such replicas take turns. Reads and view changes already waited for delivery, as they do for spilled entries. The time also counts towards the next checkpoint.
The same flood now leaves gaps of 0.3 s. 500 random seeds passed with deliveries cut short at random.

## Test

`ExpensiveEditsTest`.

## Cost

Each delivery reads the system's clock. A board whose edits fill whole slices gets at most two thirds of its server's time, or a quarter if they take over 500 ms each. A pause of the process within a delivery delays that board by up to 500 ms more.

## What is left

One edit is never cut. The largest ones take about 2 s, and a flood of them left gaps of up to 3.5 s on a busy machine. Each further board that a writer floods adds its own first slice.
A restart applies the log's backlog without a rest, which took 29 s after the first flood. `BerthPlanTest.anEditOfAMillionWindowsHoldsUpItsServerForNoMoreThanAMoment` is expected to fail.
