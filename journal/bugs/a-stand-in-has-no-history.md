# A stand-in had no history, even when only one other copy was left

## How it showed

A stand-in outlived both regular members, and the board's whole history was lost. In another run one regular came back wiped, with too small a heap for the board, and the stand-in still copied nothing.

Found by two independent tests on real servers, in `8cc89249`. A review of the design had suspected the second case.

## Cause

A stand-in copied nothing while a majority seemed to have the history. It counted every member that the directory called up, and that had not reported a lack.

## Fix

A stand-in [always copies](../decisions/who-has-the-history.md), in the background. It hurries unless `Group.holdingOf` says that a majority is whole, which an empty or silent member never is. The dry run of `accept-loss` names the boards of which no survivor has the whole history.

## Cost

A lost zone's history is copied onto the survivors, up to 70% of their room.

## Test

`StandInTest.aShortAbsenceCopiesOnlyTheEditsThatWereMissed`, `HistoryWithoutMajorityTest.theDryRunOfTheLossWarnsOfThatGap`, and `LastHistories`.
