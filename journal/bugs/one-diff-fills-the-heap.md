# One diff of 410 KB killed a server

## How it showed

A token that could only read asked for a diff to 200,000 numbers under a name of 10,000 letters. Servers with 1 GiB ended with `OutOfMemoryError`.

Found by an independent stress test.

## Cause

A large container is filled child by child, each operation repeats the path, and nothing limited their sum. The guard that begins each step of a plan's diff could multiply in the same way. Paths were also built for children that did not differ, so the time had no bound either.

## Fix

`Steps` stops at twice the size of the two states and 256 KiB, and the answer is 413. A path is built only for a child that differs, and a value is written out only if it may fit.

## Test

`DocumentDiffTest.aDiffThatRepeatsALongPathIsRefusedBeforeItFillsTheHeap`, and `UndoAndApplyTest.aDiffFarLargerThanItsStatesIsRefused`.
