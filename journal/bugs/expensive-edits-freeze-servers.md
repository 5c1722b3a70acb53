# A flood of small but expensive edits froze a board's servers

## How it showed

A writer booked calls with 1,000 cranes each, and sent 4,000 edits of 900 bytes that each moved 20 of them. Another subject's board confirmed nothing for 30 s.
A single edit of thousands of such calls took 2 to 4 s, and a restart after a flood took 29 s.

Found by a reviewer who tried to break [an earlier fix](holds-of-large-parts.md#the-attempt-to-break-it).

## Cause

A replica applied all of its safe entries in one turn. The limits on edits in flight count bytes, but the work of an edit depends on the state.
A berth plan searched and shifted a sorted list several times for each crane of each call. A client could also choose cranes' names that collide in its hash table.

## Fix

A replica stops delivering after 50 ms, and rests (`DeliveryPacer`). Such replicas take turns. Reads and view changes already waited for delivery, as they do for spilled entries. The time also counts towards the next checkpoint.
The same flood now leaves gaps of 0.3 s. 500 random seeds passed with deliveries cut short at random.

A turn also ends once all replicas' deliveries together have taken 50 ms, so a flood of many boards does not stop the heartbeats. A restart replays each board for 2 s at most, and leaves the rest to its slices.

A berth plan now compares calls by sets of pieces, 64 at a time (`TimeReservations`), and rewrites each timeline once for an edit. Its tables' hash has a random seed.
An edit that moves three million windows, which is about all that a plan can hold, takes 0.3 to 0.5 s of processor time on a busy machine, and took 3 s. That is less than loading the plan takes, and each of those windows has to be hashed.
1.2 million random edits and holds had the same outcomes, messages and hashes under the old code and the new.

## Test

`ExpensiveEditsTest`; `StepSchedulerTest.deliveriesThatEachStayWithinTheirSliceDoNotAddUpToALongTurn`; `BerthPlanTest.anEditOfMillionsOfWindowsTakesAboutAsLongAsLoadingThem` and `namesThatCollideUnderAFixedHashAreSpreadOverATable`.
The first of those two replaces an expected failure that allowed 10 ms of real time, in which a JVM that has just started cannot even hash the calls.

## Cost

Each delivery reads the system's clock. A board whose edits fill whole slices gets at most two thirds of its server's time, or a quarter if they take over 500 ms each. A pause of the process within a delivery delays that board by up to 500 ms more.
An edit of a few calls now passes over their pieces' whole timelines. One edit is still never cut, and a flooded board is ready only when its slices have applied the backlog.

## The attempt to break it

The timed test had a margin of only two on a busy machine. It keeps its limit, but now measures the edit and the loading in turn, five times each. The test of colliding names now counts collisions.
By reading, a replica whose replay was cut short is `CATCHING_UP` until it has delivered its new view, so its server is not ready before that.
