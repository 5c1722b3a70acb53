# The page restored only the first rejected text of a call

## How it showed

An independent tester found it by reading. After a reload, the later texts were only in the notice.

## Cause

A restored draft counted as the planner's newer typing.

## Fix

Restored texts are merged in their order, until the draft changes in another way.

## Test

`drafts.test.ts`.

## Cost

None.
