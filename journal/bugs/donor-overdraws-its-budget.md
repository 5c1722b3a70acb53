# A donor overdrew its budget by one response

## How it showed

After unrelated changes had shifted its schedule, `SlowTransferTest.manyFlushesCostTheirDonorNoMoreThanItsBudgetAndAllEnd` measured 10,618 bytes against a budget of 8,192.

## Cause

A receiver with a large snapshot under way got a second response whenever any of the budget was left. That response then took 4,525 bytes for its read, where 2,099 were free.

## Fix

The second response starts only if there is room for a whole read, or half of the budget if that is less.

## Tests

The same scenario, unchanged. It showed the bug only on that schedule, and passed there with the fix.

## Cost

A receiver's other groups wait for its large snapshot once the donor is within 4 MiB of its budget, instead of at it.
