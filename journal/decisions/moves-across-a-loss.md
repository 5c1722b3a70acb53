# Moves across a loss: votes are bound to eras, and halves are listed

## The problem

An accepted loss takes a suffix of one board's order. A move in that suffix stays on its other boards. Nothing told the operator which moves those were:
on real servers, two confirmed moves left their ships on neither board, and no command named them.

After a loss that was accepted by mistake, two eras of one board also work at once, and either may vote or decide. A step named a hold only by its edit and the voter's logical clock, which both eras can reach.
And a decider could [commit on the vote of an era that was already superseded](../bugs/vote-outlives-its-side.md).

## What cannot be prevented

**A loss may halve a move.** Let a move be confirmed on east and west, and let west's survivor lack it. West cannot apply its share late: the share is not in any log that it has, and may depend on other lost edits.
East cannot take its share back: it is confirmed, and later edits may build on it. Keeping the move off east until all of west's replicas have it would only make each follower a single point of failure, and a board may lose every copy.

**No rule closes the race with a superseded voter.** Take two runs, which differ only in that the operator issues west a new era in the second, on servers from which east hears nothing.
East and west's old majority receive the same messages in both. In the first run they must commit, or no move could commit while some replica and the directory are out of reach. So they commit in the second too.
Another round of questions moves the moment, but the last answer is followed by the same two runs.

The harm is bounded in both cases. Only a loss of one of a move's own boards can halve it, no hold is left, and later moves are whole. A share that was confirmed behind a partition stays readable in a kept copy. The half is listed.
`UnderWayAtTheCutTest.aVoteFromAnEraThatIsSupersededUnknownToTheDeciderLeavesAListedHalf` and `HalfMoveListTest` check that.

## Binding the votes

A hold records the era of the decider that asked, and the era in which the voter made it (`Eras`). A commit or a release must match both. A replica refuses a step that names a later era of its own board,
because a superseded voter would otherwise report a part as lost that its successor holds, and a superseded decider would release it.

Boards in their first era are not named, so an ordinary move of two boards takes one more byte in each of four messages, and no further round trip or sync.

| Option for a superseded vote | Result |
| --- | --- |
| Ask each voter again before deciding. | Built as a trial. The median move on an idle simulated fleet rose from 2.43 to 3.97 ms, and the race remained. |
| Ask together with the decision, and ratify only after the answer. | It holds in a model, and hides part of that delay. It needs a new kind of entry, and the race remains. |
| **Abort if the coordinator's mirror or cache lists a later era of the voter.** | Chosen. It costs one lookup. |
| Have the board remember each partner's highest era. | Rejected by reading. `server adopt --set-aside` can make an earlier era go on, and the board would abort that partner's moves for ever. |

That command is also why a refusal by an earlier era cannot be the last word. The sender then asks the directory, and treats the hold or the decision as lost if the era that it names is gone (`StepRouter`).
Two directories may issue the same number, so an era's tag includes its random offset.

The Spin model is `testing/spec/move-across-loss.pml`. The rule did not fit into `multi-board.pml`, whose quick searches take up to five million states with one process for each board.

## Listing the halves

| Option | Result |
| --- | --- |
| List them once, in `accept-loss`. | Refuted by a model: a side that was only cut off goes on halving moves after the command. |
| Compare the remembered outcomes. | They are gone after ten minutes, or as soon as the client settles them. |
| Compare the histories, and store nothing. | Our first choice, given up before it was built. A board that has had a loss may have forgotten a partner altogether, so every board of the fleet would have to read its whole history. Every board that has ever discarded history would then answer "cannot tell". |
| Keep one count and checksum for each partner. | It says which boards differ, but the search must pass every move since the loss. |
| **Keep a count, a checksum and a range of `seq`s for each partner and pair of eras.** | Chosen (`MoveTally`). |

A loss ends a run of the tally, so the halves are at its end. The two histories are read backwards until what remains of both has the same checksum (`PairComparison`).
That also proves the list: nothing is named unless the rest is equal. With a million moves before the loss and a million after it, finding three halves reads fewer than ten edits.
If the history is gone, the tallies still give the counts and the ranges.

On six real servers, a survivor missed twelve seconds of moves of two and three boards. Thirty reports were then taken while more moves ran. Each listed exactly the halves that the full histories showed, up to 2,176, in 0.1 to 0.6 s.
That run showed that the limit of 10,000 halves is only a minute away. The search had stopped there and named nothing; it now goes on to the end, and names the latest.

The tally takes about 224 bytes for each partner, and one lookup and one hash for each part that is applied. It replaces the record of shared edits, which scanned a list of up to 32 partners at the same place.
Nothing that is listed is stored, so the list needs no repair after a restart, a second loss or an adoption.

## Wrong guesses

- We meant to compare only the runs of superseded eras, as those have no moves under way. But if a decider of three boards loses its decision, two voters differ although neither had a loss, and the decider may be deleted later.
  So all runs are compared. The partner is asked before and after the board, and a move that is held, or that began in between, is left out.
- We meant to delete the logical clock at the last jump together with the shared edits. It also tells which decisions a loss found unratified, and logs of disk format 10 replay by it.
- We expected the Spin model to break if steps did not name the decider's era. It does not, since the voter's era and clock already identify a hold there. The decider's era matters for the refusal above, without which the model does break.
- Seven of 301 random seeds with rival sides seemed to miss a half. In each, the report said that the history was no longer kept, and the simulator's small log had indeed discarded it. With an ordinary log, none of 401 missed one.

## What is left

- A half is named only while the history has it. That is 4 GiB for each server by default, which heavy traffic can fill in minutes.
- The list cannot know that an operator has mended a move with a new edit, so the entry stays.
- Moves that were decided before disk format 11 are in no tally, and a restore from a backup begins with empty tallies.
- A board with more than about 16,000 partners stops counting, and says so.
- A board that has had a loss is compared with every board, 32 at a time. We tested 300 partners, and did not measure a large fleet.

## A half that an adoption made

The list compares boards only if one of them may have had a loss, so that `board show` costs nothing in an ordinary cluster. A random run with rival directories showed a case that the test missed.
A directory that had never been recovered adopted the servers of a descendant, and set aside their era of one board. A move between that era and a board in its first era was then half applied, although the directory listed no loss at all.

Comparing every board with its partners would have listed it on one of its boards only, and made `board show` wait for silent partners in every cluster. So the directory now records an adoption before it orders one (`NoteAdoption`), and from then on is treated like a recovered one.
