# A replaced edit was sent after a reload

## How it showed

A test with a failing store showed it. The write that removed an edit of `editLatest` failed, its replacement was stored, and the next client sent both.

## Cause

The rows did not say that one replaced the other.

## Fix

Edits that replace each other share a `series`. A client that loads several of one series removes all but the last.

## Test

`edit-latest.test.ts`, "a reload does not send a replaced edit".

## Cost

Each such row has one more field.
