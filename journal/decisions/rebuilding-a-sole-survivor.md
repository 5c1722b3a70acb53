# A sole survivor is rebuilt before its era

**Decision:** A replica that is to begin an era alone first computes its state again from its checkpoint and log (`LocalReplay`).

## The problem

A wrong state normally stays in one replica's memory, because no state is copied until a second member has confirmed it. A roster of one confirms itself. So a bit that had flipped in a survivor's memory went into its next checkpoint, and from there to every new member.

## The options

| Option | Result |
| --- | --- |
| Recompute only the hash. | That finds a flipped bit, but not a wrong state whose running hash has followed it. |
| Restart the survivor. | It would no longer be the process that may begin the era. |
| Replay in place. | **Chosen.** The code existed for disputes without a majority. It costs one turn for each board, and two reads of its log. |

## Two traps

A replay that fails half way leaves no state at all, and here no peer can supply one. The log is therefore read once without effect. If it is incomplete, or its checkpoint would not fit in memory, the survivor goes on from the state that it has.

A board counts nothing as certain that it delivers between its new roster and that era's first view. After a replay, all edits since the checkpoint would so have been renumbered. `Board.restore` keeps the limit that it had.

`SurvivorsMemoryTest` has the scenarios. A bit that flips after the replay remains, and so does one that reached a checkpoint unchecked.
