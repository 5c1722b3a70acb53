# A late copy from the last five seconds before a restore was applied

## How it showed

An independent reading of the journal listed it. A test of ours even asserted it, as a favour to slow clocks.

## Cause

[A restored board](rejected-edit-is-applied-after-a-loss.md) took an edit for a new one unless its `at` was over 5 s before the restore. With `--replace` beside a running cluster, a restore can take less than that, so an edit that the old cluster had rejected was confirmed.

## Fix

The allowance is gone, as it is after a loss. A client whose clock is slow by some seconds gets `expired` with `beforeLoss` for as many seconds after a restore, and resends.

## Test

`EraIdsTest.anEditFromJustBeforeARestoreIsAppliedOnlyOnceItsClientHasRenewedIt`.

## What cannot be fixed

A copy without `at` has the bytes of a new edit.

- After a restore, the only defence is to refuse all such edits for six minutes, as after a loss. That would stop every program without `at` after each restore, although a late copy needs the whole loss and restore to fit into those minutes. It stays a known issue, with `EraIdsTest.aLateCopyWithoutATimeIsNotAppliedAfterARestore`.
- A board that has forgotten a client's name cannot tell its copy from a new client's edit (`UndatedEditsTest.aCopyWhoseClientHasLostItsNameIsAppliedOnceMore`). No bounded memory can. The API promises such edits only five minutes, and allows them, so `require-at` cannot be the default.
