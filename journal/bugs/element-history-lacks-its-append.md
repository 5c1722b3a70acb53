# The history of an element lacked the edit that appended it

## How it showed

An independent test of diffs appended to `/queue/-`, and found the history of `/queue/1` empty.

## Cause

The token `-` was compared with the index as text.

## Fix

An append matches every element of its array. A filter sees only an edit's operations, so it cannot tell which index that was.

## Test

`DocumentDiffTest.anAppendTouchesAnyElementOfItsArray`.
