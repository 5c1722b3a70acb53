# Renumbering berths, or undoing that, put a colleague's ship on another berth

[Guarding the names that an edit uses](../decisions/guarding-names.md) has since closed the case under "What is left".

## How it showed

Ines removed B1 in the quay's form, and renamed B2 to B1 and B3 to B2. Omar booked B1 while the form was open. Her save was confirmed, and his ship stood at the former B2.
If he booked the new B1 after the save instead, her undo left his ship at the berth that had been closed. Cranes behaved in the same way.

Found by a tester who tried to break the fix for the order of cranes, on real servers.

## Cause

The form and the undo relied on the servers to reject the removal of a berth that has calls. The servers know only names, and the name B1 remained. The operations said no more than that B3 was removed.

## Fix

The form saves nothing if a call uses a row that it removes, and whose name it reuses. Its operations also mark each name that passes to another berth or crane, by adding and removing it in one `equip` that guards the list.
The servers reject such an edit as `unequipped` if a call that it does not write has a marked name, which covers a booking that has not yet reached the client.
The undo of such an edit is rejected if another call has come to use a marked name, or if that list has changed. It carries the same marks, so a redo is judged in the same way.

The TypeScript client also [remembers the marks](undo-changes-a-successor.md) in the edits that it applies. The undo of an earlier edit, such as a cancellation, is rejected if it would give a call a name that has been reused since.
If a snapshot has hidden the edits between, it is rejected unless that list is unchanged.

## Test

`web/board/src/plan/quay.test.ts`, "when 1 of the berths is removed", and the same for cranes, and `web/client/test/undo-after-replacement.test.ts`. `BerthPlanTest` covers the servers' check.

## Cost

A renumbering has one more operation, and its undo is rejected more often. The meaning of the mark belongs to disk format 9, as the guards do, so older logs replay as before.

## What is left

An edit that was sent or typed before a colleague's renumbering, and is ordered after it, gets the berth or crane that has the name by then. So does an undo whose client saw the renumbering only as a snapshot with the same list.
The servers still reject every overlap. "a booking that was sent before a swap of names, and is ordered after it, is rejected" is expected to fail.

No guard can close this within the API. If two empty berths swap their names and their places in the list, the state afterwards equals the state before, and so does its hash.
A booking that was prepared before the swap is then the same request, on the same state, as one that was prepared after it, which must be applied. Telling them apart needs an identity for berths and cranes beside their names, and the API has none.

## The attempt to break it

In 280 random rounds of renumbering, undo and redo on real servers, with bookings that were seen and unseen, no call changed its berth or crane.
