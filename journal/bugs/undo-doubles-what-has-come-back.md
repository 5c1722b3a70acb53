# The undo of a removal doubled an object that had come back and moved on

## How it showed

Ann removed `/todo/k7` from a `json` document. Ben added it again, and moved it to `/done/k7`. Her undo was confirmed, and the card was in both lists.
The same happened to an array's element that he put back, and then moved or changed.

Found by a tester of the clients, on real servers, with no fault.

## Cause

Before it put something back, an undo looked only at whether that was there now.

## Fix

For an object's member it also asks whether [an edit has replaced that path](undo-changes-a-successor.md) since. For an array's element the client remembers the hash of each value that arrives in an array, and the undo asks for its own.

## Test

`undo-after-replacement.test.ts`, "after the removal of".

## Cost

An undo is also rejected if a colleague has put the same thing back and removed it again. An edit that writes an array's element takes two of the client's 20,000 keys, and not one.

## The attempt to break it

A tester found that the first version missed whatever lay below an array's element, as the cards of a list of columns do, and an element that came back by `copy` or `move`. Both are closed, and have tests.
It also widened an older fault: a lone user's queued undo was rejected because of a redo that was queued behind it. An undo now ignores those that come after it ("undone and redone before any answer").
