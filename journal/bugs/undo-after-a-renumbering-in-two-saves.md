# An undo put a ship on another berth after a renumbering in two saves

## How it showed

Ann cancelled a call at B1. Ben renamed B1 to B0 and saved, and then renamed B2 to B1 and saved. Ann's undo was confirmed, and the ship stood at the former B2.

Found by a tester of the clients, in the page and on real servers, with no fault.

## Cause

[The client remembers](undo-changes-a-successor.md) that a name has passed to other equipment only if one edit marks it as reused. Neither of the two saves reuses a name by itself.

## Fix

It also remembers every name that an edit adds to the quay, unless that edit only moves it within its list. An undo that would give a call such a name, or would take it off the quay, is rejected.

## Test

`undo-after-replacement.test.ts`, "a renumbering in the saves".

## Cost

An undo is also rejected if a colleague has removed the call's berth or crane and has put it back.

## The attempt to break it

A tester found that the undo of a change to the quay itself still removed or renamed the name's new bearer. That is closed, and has a test.
