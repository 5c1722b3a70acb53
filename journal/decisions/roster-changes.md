# Changing which servers hold a board

**Decision:** A board's roster (the servers that hold it) changes by one server at a time, as part of a view change. The
quorum of reports is counted in the old roster, and a majority of both rosters must log the new view. **Commit:**
`a771271`. **Status:** partly superseded by [setting-aside](setting-aside.md) and
[surveying-before-a-loss](surveying-before-a-loss.md): a replica that may be the last copy is kept for a week after it
is erased, and a loss is accepted only after a survey of every server.

**Problem.** A board's roster was fixed when the board was created, so a server could not be drained or replaced, and a
new server could not take over existing boards. The group layer assumed this everywhere: for example, it kept peers in
an array by rank, and dropped any member's status message (*standing*) that named a different roster.

## Options

These were weighed on paper; only the last was built.

- **Move the board to a new group.** Seal the old one, and found another from its snapshot. The group layer
  stays as it is. But the board takes no edits while it moves, founding needs the directory, and the
  directory could not move itself.
- **Joint consensus, with reports judged by both rosters.** A newcomer is not intact until it is flushed. So
  if the sequencer of three dies just after proposing a fourth, the other two are no quorum of four, and
  the board stops for a fault that it survived before.
- **One server at a time, judged by the old roster, logged by both.** The design's rule. A majority of
  the old roster meets every majority of the new, so it sees whatever the new one did.

## What made it small

*That a roster is installed is a fact that stays true.* Installed rosters form one chain, so an epoch is
enough to compare them, and anyone may pass one on: a peer's standing, a tombstone, the directory. A
coordinator needs no history. It judges by the latest that it knows, and gives up if it hears of a later.

*A newcomer takes no orders.* It is opened by a member's standing that names it in a next roster, as a wiped
server always was, and erases itself when none does. So a cancelled move needs no clean-up message.

*Accepting a loss is a roster too.* An operator's decree is an installed roster far ahead in epochs (100 then,
[2^20 now](setting-aside.md)). It
spreads like any other, so it is given to one survivor and works with the directory down.

## Traps

- A newcomer that has logged the view that brings it in must not erase itself when the move is called off.
  That view may have been installed on its acknowledgement. [The model](roster-model.md) loses an edit so.
- The first version then kept such a replica for ever if its view came to nothing. A throwaway fuzzer of 150
  random intents and faults a run hit that five times in some hundreds of runs. It now asks the members
  every 5 s, and goes once a later view has kept the roster. 3,000 runs with 27,949 changes then passed.
- A server can be removed and added again in one incarnation. Its new replica would number its messages
  from 1, and take its old ones in the log for its own. So a tombstone keeps the last number used.
- A server that a decree wrote off may come back to find that it is wanted again. It kept its log, with
  deliveries that were no longer the group's, and could fetch nothing after them. Now whoever hears of a
  roster without it erases itself, awaited or not, and a member's standing opens it anew (`ForcedReconfigurationTest`).
- A newcomer that is on the roster and not yet flushed looks just like a wiped member. If one of the other
  three loses its disk then, two of four are intact and the board waits for an operator, with every server
  up. The fuzzer met that once in some hundreds of runs with bad disks. It is mended for the most part: the view now
  waits up to 200 ms for the newcomer to log it. Requiring that outright would let a newcomer that is alive but cannot
  flush stop the group, so the wait ends, and the stall now takes a failing newcomer as well as a lost disk.
- We believed that "old and lost disks are a minority" needed no change. The model showed that it must hold
  of former rosters as well.
