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

## A false alarm

Seed 410030684 at `a2ccfedf` failed the same check, but the dry run was right. A had held a duplicate of the copy for 58 s. Before the adoption its status listed the copy under E, with A only in `alsoOn`, and afterwards under A. `AdoptionCheck` ignored `alsoOn`, and so took the copy for new.
It now excuses a copy that the adoptee's own status showed on it before, if it was also set aside before by that server's clock.
