# The dry run of an adoption can omit a kept copy

## How it showed

At `a89dc99a`, `./tessera simulate --seed 910019` fails the check "an adoption does what its dry run says". The adoption sets a frozen replica of a deleted board aside as a kept copy, and the dry run has not listed that. Nothing is lost.

Seed 410001356 at `281652b7` fails in the same way for a board that was written off.

## Cause

We first thought that a frozen replica was judged wrongly. In both traces the replica had not frozen yet. Each server was judged alone, against the era that the directory lists, and it listed none.
Another server of the same command then brought a later era, whose replica superseded the first.

## Fix

For a board that is not listed, `AdoptionEffects` takes the latest era of all servers in the command, and that of the board's deletion. A seed's schedule changes with the code, so `AdoptionEffectsTest` has the case.

## Cost

A returning server with a replica from before the deleted era needs `server adopt`, even if that replica has no edit.
