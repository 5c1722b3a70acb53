# A restart during `accept-loss` needed a second command

## How it showed

It was a known issue. If the chosen survivor restarted after its era was issued, the command waited until its timeout, and the board until the command was repeated.

## Cause

Only the chosen process may begin an era, because a later one may be on an old disk. The command did not notice that the process had gone.

## Fix

Once another process has registered in its place, the command surveys those boards again, and issues new eras by the same rules (`LossAcceptance`).

## Test

`EraStartTest.aRestartDuringAnAcceptedLossNeedsNoSecondCommand`.

## Cost

None.

## What is left

A restart that outlasts the command still needs another, and so does one of the directory's own survivor. No server issues an era on its own: the lost servers may have returned since the operator gave the order.
