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

## Following new names

An edit records which names it adds, removes and reuses, but not which became which. A new field in `equip` could, but other clients would not send it, so the page would have to infer renames anyway.
It pairs old and new names first by the calls that changed from one to the other, and then by their places between unchanged names. A name that it cannot pair is dropped from the draft.

The inference can be wrong: removing an unused crane and adding another in its place looks like a rename. The panel therefore says in words what it has changed, and nothing is saved until the planner saves it.
If the client has missed edits, a name that has only changed its place may have been reused, so it is dropped too unless a call vouches for it.

The quay's form uses the same inference to notice that a row which it renames or removes now means another berth. After a clash it used to start afresh. It now keeps each change that still applies, and names the others.

## Test

`draft.test.ts` covers the merges, and `typing.spec.ts` the stories above, in Chromium against real servers.
