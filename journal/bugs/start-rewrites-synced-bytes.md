# A start rewrote synced bytes in place

## How it showed

By reading. On a file system without direct reads, each start wrote its newest segment again in place, so a power loss at that moment could tear confirmed edits.

Found by a review of [the limits that we had noted](../decisions/torn-sectors.md#limits).

## Cause

A start must make sure that the device has what the page cache shows, and could not ask which sectors differ.

## Fix

It writes a copy, syncs it and renames it. Only a segment with a bad sector, or without room for a copy, is left alone, with a warning.

## Test

`NoDirectReadsTest`, which needs root.

## Cost

Such a start briefly needs room for one more segment in each lane.
