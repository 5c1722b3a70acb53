# An undo in a document misjudged which object is which

## How it showed

Two ships changed berths in a document that also listed them under their agents. The undo of one's clearance then took it from the other. And after one crane had gone idle and another busy, the undo of a change of driver was refused.

Found by an independent test of [the fix that follows an object to a new key](ships-that-change-their-names.md), which had caused the refusal.

## Cause

A member told an object from others only if it was unique in the whole document, so any second mention turned the check off. And a status that was unique by chance passed for a name.

## Fix

A member also counts if it is unique among the object's siblings. A change is let through if each value that it replaces is unique in the document and has stayed in its place, since an exchange would have taken that value along.

Letting it through whenever any other unique member has stayed was rejected: a berth keeps its length when its ship changes.

## Test

`DocumentMergeTest.norIfTheDocumentNamesThatObjectElsewhereToo` and `aUniqueValueThatHasStayedIsChangedAlthoughTwoStatusesHaveSwapped`.

## What is left

A document's objects have no identity, and two states cannot show whether two objects or only two of their values were exchanged. So an exchange is missed if each object's name is repeated, by a sibling or under the other object's parent. And the undo of a flag or of a common value is still refused after two statuses have swapped. Counting siblings makes that refusal more frequent, but it changes nothing, whereas a missed exchange changes the wrong object.

Two ideas have not been built. A diff could replace an object whole when it matches a sibling better than its former self, and the history could show that two members were written by separate edits.
