# Repeating a rejected undo took back another edit

## How it showed

A planner booked a ship and dragged a second one, which a colleague then dragged too. Undo was rejected with "try again", and the second Undo cancelled the booking.
Separately, a visit to the fleet page emptied the undo stack, and an edit that was rejected during the visit vanished without a message.

## Cause

An undo took its edit off the stack when it was sent, whatever became of it. The stacks and the listener for outcomes belonged to a component that the fleet page replaced.

## Fix

A step stays on its stack with its latest attempt, and counts as undone only while that attempt is pending or applied. Nothing has to be put back after a rejection, so the order survives several undos in flight.
An undo that can never succeed would now block all earlier ones. Dropping it after a message would bring the bug back for anyone who presses twice, so the planner skips it with a button of its own.
While an undo is pending but conflicts with the plan, the chart has not changed, and a second press means the same edit. That press is ignored.

The editor and its boards now stay while the fleet page is shown. A rejection whose chart is out of sight gets a notice that names the edit, and waits to be dismissed.

## Test

`undo.test.ts` in `web/board`, and `surprises.spec.ts`.

## Cost

An admin's browser goes on watching up to two boards while it shows the fleet page.
