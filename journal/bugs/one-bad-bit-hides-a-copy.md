# One bad bit hid a whole copy that was set aside

## How it showed

An independent test of the operator's tools flipped a bit in the record that describes a copy. Neither `salvage` nor `status` then listed the copy, although all its edits were sound.

## Cause

That record was written once, and nothing else led to the copy's frames. The parts of a divided copy were even erased at the next start, as leftovers.

## Fix

The record is written twice when a replica is set aside. A divided copy whose description is damaged is described anew from its parts at the next start, as a kept copy without a name.

## Test

`SetAsideCopiesTest.aCopyOutlivesDamageToItsDescription`.

## Cost

About a hundred bytes for each copy. The two records lie side by side, so the loss of their whole sector still hides a copy that has not been divided yet.
