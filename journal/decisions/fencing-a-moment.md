# A read as of a time first moves the board's time past it

**Decision:** unless a board's time is already later than the moment, the replica orders a message with the present time, and answers after that. It waits for a moment that is slightly ahead.

## The problem

[An edit that was ordered 13 s after it was dated](../bugs/state-as-of-a-time-changes.md) changed a state that a reader had been shown.

## Options

| option | verdict |
| --- | --- |
| Order a fresh time at each view change. | A follower that is cut off for under 15 s returns without a view change, and its link then delivers the old message. |
| The sequencer dates each edit. | Its one clock would replace the majority's, and a message that is late by less than any threshold would still change an answer. |
| The reader fences its moment. | Chosen. An edit never gets an earlier time than the board's, so it is exact, and no clock can break it. The message is an existing one, so no format changes. |

## Cost

- A read as of a time after the board's last message takes one synced round. Readers share it, and all earlier moments are then free.
- Such a read is refused while a majority of the board's disks is full, or their clocks have not reached the moment.
- A board that has neither its last edit nor that edit's time, other than through [a restore](../bugs/state-as-of-a-time-after-a-restore.md), is not fenced. Only its own time dates its state, so a fence would turn the answer into 410.
- If the board's time is set back, later edits may still precede the moment. They have `timeUncertain`.

## If nobody reads during the cut

The late edit then kept its early time. The answer was stable, but had an edit that the board lacked at that moment. Only the sequencer sees a message before it is logged, so it shows each offered one to the board (`Application.precede`). If both the board's time and the message's are over 2 s old, the board first multicasts the present time.
That costs one reading of the clock for each offered message, one parse for the first after a pause, and at most one more entry in 2 s.

## What is left

An edit that its sequencer has logged keeps its time, however long the majority takes to follow. Nothing can be put before a logged entry, and dropping it would need a view change that knows it to be unconfirmed. The same goes for a sequencer's own message that has waited out a view change.
