# A new edit without `at` was called expired after a loss

## How it showed

An independent test of the answer `beforeLoss` sent edits without `at` through a server whose clock was 20 s slow. After an accepted loss, each of them was `invalid` as `expired`, which tells a client to give up.

## Cause

The server's own stamp lay before the loss, and the board's answer to it was passed on as if the client had chosen that time.

## Fix

The server that stamped the edit answers `refused` instead. A resend gets a new stamp, there or elsewhere.

## Test

`LostOutcomesTest.anEditThatASlowServerHasStampedIsRefusedAndNotExpired`.

## Cost

An edit without `at` takes one more callback. A slow server without a replica still takes no such edit until its clock has reached the loss.
