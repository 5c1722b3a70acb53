# An unedited survivor took confirmed edits off its board

This fix [was removed](../decisions/nothing-is-redone.md) after `7e778559`.

## How it showed

It was a known issue, and the price of [deleting the contests](../decisions/issued-eras.md). `accept-loss` named servers that were only cut off. They went on confirming edits, and nobody edited the survivor. After the heal those edits were only in kept copies.

## Cause

The last era always goes on, and nothing led from a kept copy back to its board.

## Designs

The first three were judged by argument only.

| Design | Result |
| --- | --- |
| Close the unedited era by a conditional entry, and issue a further era from the longer copy. | The board takes no edits between the two steps, and only one process may begin an era. If that dies, or restarts while it is alone, a board that had worked needs an operator. Boards that share a move would have to close together. |
| Upload the copy's state and history, and swap them in by a conditional entry. | The history would wait in replicated memory, without a bound. |
| Apply the edits under their old numbers, so that the hashes can be compared, and then renumber them. | Each batch needs a jump of `seq`. A later survivor takes all numbers before a jump for certain, so one `seq` could mean two edits. |
| Redo the edits as ordinary edits of the present era. | Chosen. No era, roster or quorum rule changes, and watchers, backups and the history see nothing new. |

## Fix

At its jump, a board notes where it left the former era (`ForkPoint`). It drops that note as soon as it applies any other edit, rejects one, or calls one expired, since a client may then act on the absence of an edit.
The server of each kept or frozen copy asks the board for that point, and offers the edits that follow it (`RedoOffers`). If the survivor was unsure of its own last edits, the copy must have the same hash there.

The board multicasts them in a message that has an effect only if nothing was judged since it was made (`RedoHandler`). They keep their names, so a resend is confirmed and is not applied again. Each `ifVersion` is translated to the number that the named edit has now.
No delivery depends on the note, so a board that was idle across an upgrade needs no agreement on whether it has one.

**A logged edit is not enough.** A server that was cut off may have logged an edit which the majority then rejected. So an edit is redone only if a later record of the copy says that it was safe, if the replica had delivered it when it froze, or if the copies of a majority of the old roster have it.

**A move is redone by the usual two-phase commit,** once it is next on each of its boards. If another board already has its part, as the comparison of their tallies shows, the missing part is applied alone, which mends a half move. Otherwise the board stops before that move.

The offering server stores nothing, and the copy is not changed. A failure at any point leaves a board that serves, with a prefix of the edits, and a restart goes on from there.

## Test

`RedoneEditsTest` and `OpenRecoveryIssuesTest.anUneditedSurvivorTakesNoConfirmedEditOffItsBoard`. The simulator's seeds from 20,000,000,000 on demand every confirmed edit back, amid restarts and cuts.
The first version left half moves alone, and seed 20000000031 failed for that. Many scenarios had asserted that the edits stay off the board, and now assert that they are on it.
A tester who did not write them has read those changes. They are as strict as before, except that an edit which races with the heal may now follow the redone one, and that a kept copy may be listed with one to three servers.
The reproduction of `server remove`'s false all-clear now edits the survivor, so that the lost edit stays in its copies. All of its checks are unchanged, so it is as strict.
That tester found that a redone move could [reject itself](redone-move-rejects-itself.md), [overwrite a newer edit](redone-move-overwrites.md), or [follow its own undoing](undone-half-move-is-finished.md).

## Cost

Format 12 has a new entry, new requests, and a field in a board's snapshot. Edits can return long after a true loss, if the board was idle and the lost servers are started again. They then have new `seq`s and times.
A berth plan's hash covers its versions, so its copies usually stay listed although their edits are redone.

## What is left

- Any new edit ends the redoing, even one that arrives just after the heal. So do a logged edit of the survivor that the majority did not have, and a move from before the loss that the survivor finishes. A second loss gives up the first one's edits.
- A move with a board that was edited stays in the copies, with all that follows it.
- If a copy's server has restarted, its last edits are not redone unless a majority's copies return, although it may have confirmed them.
- A user's app that puts `seq`s in its state or its operations, other than as `ifVersion`, gets the old numbers in the operations. The redoing stops at the first edit that it rejects.
