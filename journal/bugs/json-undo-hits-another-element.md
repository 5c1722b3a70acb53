# A `json` undo erased a colleague's edit

## How it showed

Ines ticked off the first task of a list, and Omar inserted a finished task before it. Her undo was confirmed, and unticked his task. Undoing a `move` overwrote a member that
he had made in the vacated place.

Found by a tester of the clients, on real servers.

## Cause

The undo tested only the value that the edit had written, at a path whose indexes might since have shifted. It put a member back with `add`, which overwrites.

## Fix

Each step of an undo is now judged against the document as the edit left it. An array's element must be unchanged and at its index, and no equal element may have come or gone. A member that
is put back must still be absent. The step is then guarded by a `test` of that array or object, so that the servers reject it if an edit that the client had not yet seen changes the judgement.
The Java client has no undo.

## Test

`web/client/test/undo.test.ts` has the cases, and a property: whatever a colleague does, seen or unseen, an undo changes only the task that its edit changed, and it is accepted if nobody interfered.

## Cost

More undos are rejected: those of an element in which a colleague has changed another field, and those that race with any edit of the same array or object. An undo carries those containers, and [is refused if they do not fit](json-undo-drops-its-guards.md).
