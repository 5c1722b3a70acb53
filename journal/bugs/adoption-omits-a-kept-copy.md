# The dry run of an adoption can omit a kept copy

## How it showed

At `a89dc99a`, `./tessera simulate --seed 910019` fails the check "an adoption does what its dry run says". The adoption sets a frozen replica of a deleted board aside as a kept copy, and the dry run has not listed that. Nothing is lost.

## What is left

It is not fixed, and has no directed test. A seed's schedule changes with the code, so use that commit to repeat it.
