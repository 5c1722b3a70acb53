# Many new boards with costly first states held up the directory

## How it showed

48 concurrent `PUT`s, each with an `init` of 120,000 numbers, made the directory unusable for stretches. Found by an independent test of heavy use.

## Cause

`CreateBoardHandler` built every `init` at once to check it, on the lane that also runs the directory.

## Fix

An `init` of over 4 KiB takes its turn in the lane's `ParsingPacer`, beside the large edits. All such requests count as one subject. One that has waited for half of its time is refused as `overloaded`.

## Test

`CostlyInitsTest`.

## Cost

A flood of such requests has most of them refused, and can get another user's large `init` refused too. Small ones never wait.
