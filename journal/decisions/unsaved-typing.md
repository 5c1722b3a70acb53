# Typing belongs to the page, and follows the board

What a planner types is kept outside the form that shows it, and is merged with each new view of the board.

## The problem

Two planners who tried the page in Chromium lost no edit that was sent, but lost or garbled several before that.

- Typing vanished on opening the history, on dragging the ship to the other board, and on a click outside the quay's form.
- One planner replaced QC1 with QC3 while another renamed QC1, and the call was saved with three cranes. After a berth's rename, the panel showed the first berth.
- Both typed a note. The second Save was rejected, but the first note was shown nowhere, and the next Save replaced it. A double click did both steps.
- Typing a note and then dragging the same ship made Save fail.

The typing was React state of the form, so it ended with the form. It was brought up to date only by a rejection, which the page took as proof that the planner had seen the change.

## Keeping it

| Option | Verdict |
| --- | --- |
| Ask before each action that closes a form | Every such action needs the question, including the browser's Back button, and a new one would be forgotten. It also interrupts a planner who only wants to look at the history. Not built. |
| Keep drafts in the editor, with a button that leads back | Chosen. Only Save and Discard end a draft, so no action needs to know about them. |

## Merging it

A draft holds the call as saved and as wanted. Each view gives a three-way merge. A part that both sides have changed is a clash, which shows the saved value and disables Save until the planner chooses.
No number of clicks on Save can then overwrite it. Cranes are merged one by one, unless either side has changed the berth: the union of two berths' cranes is what neither wanted.

A draft that is being saved is not merged. The view shows its own pending edit, so the merge would find nothing typed, and a rejection would then lose it all.

Its fields stay editable all the same. They were read-only at first, so with 250 ms of delay the keys after `Enter` were dropped, and the rest was saved. The draft now remembers what it sent. A confirmation makes that the new base, and a rejection leaves the old one.
A second save is not queued behind the first: if the first were rejected, the second would fail with a misleading reason.

## New names

An edit records which names it adds, removes and reuses, but not which became which.

| Option | Verdict |
| --- | --- |
| A new field in `equip` | Other clients would not send it, so the page would still need an answer without it. Not built. |
| Pair old and new names by the calls that changed, and then by their places | Built first, on the guess that announcing the result made it safe. A removal beside an addition was announced as a rename, and switched a booking to another berth. A real rename beside an addition cleared the choice. |
| Ask, and offer the new names | Chosen. It costs a click after a real rename, and only for a berth or crane that the draft chose. What the saved call has simply follows that call. |

If the client has missed edits, a name that has only changed its place may have been reused, so the page asks about it too.

For the same reason the quay's form cannot be rebuilt from its edit. It is stored beside a pending edit, so that a later page can bring it back after a rejection.

## Which ship a draft belongs to

Drafts were found by board and id alone. One passed to another ship that was booked with a cancelled call's id, and one stayed behind when a colleague moved its ship.

A draft now notes the edit that cancelled its call. If that edit booked the ship on an open board, the draft goes there. The edit's name identifies it on both boards, whereas an id may change in a move or belong to a namesake.
Otherwise the draft waits. It takes its id's next call only if that is the same vessel at an overlapping time, as after an undo. Other candidates are offered as buttons.

The selection lives beside the drafts and moves with them. Separate code used to move it for a drag and for a rejection, and none did for an undo.

## Double clicks and held keys

Two buttons guarded themselves, and the others were forgotten: "Move to" moved a ship there and back. One listener now drops the rest of a double click on any button, and a key's repeats once the focus has moved. A control that should repeat has to say so.
The cost is that fast clicks on Undo count once.

## Test

`draft.test.ts` covers the merges. `typing.spec.ts`, `typing-while-saving.spec.ts`, `identity.spec.ts` and `repeats.spec.ts` have the stories above, in Chromium against real servers.
