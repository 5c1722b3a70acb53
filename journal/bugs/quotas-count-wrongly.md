# A quota counted remembered clients, and not its silent boards

## How it showed

3,000 retimings of one call by as many clients used up a quota of 500 KB. With its large board silent, a full quota admitted a new board. Another stayed full after a purge, because an empty board was silent. A full board could not lose a berth.

Found by an independent test of rights and quotas.

## Cause

A board's bytes included its outcomes. A silent board counted as empty, so a second rule kept a quota full for as long as any was silent. Every `equip` counted as growth.

## Fix

A board's bytes are those of its state and labels. A keeper carries a silent board's bytes from survey to survey, a replica without a majority tells its size, and the second rule is gone. An `equip` that only removes is no growth.

## Test

`QuotaTest`.

## What is left

A keeper counts a board as empty if none of its servers has run since that keeper's first survey. Refusing all growth on such a doubt would let any dead board lock its quota again. An edit that shortens a text still counts as growth.
