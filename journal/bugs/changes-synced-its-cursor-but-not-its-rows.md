# `tessera changes` synced its cursor but not its rows

## How it showed

An independent test of the clients read it in the code. After a loss of power, the cursor could lie behind rows that had not reached the disk, and the next run would skip them. No power was cut to show it.

## Cause

Only the cursor's file was synced.

## Fix

If the output is a file, it is synced before the cursor is stored. Rows that go into a pipe are the reader's to keep.

## Test

`ChangesCommandTest`.

## Cost

Each page takes one more sync.
