# `verify` skipped deleted boards

## How it showed

Two of a deleted board's three replicas were down, and `verify` said that all agree.

Found by an independent test of the operator's tools.

## Cause

It took only boards that were `ready` or `moving`.

## Fix

It takes deleted boards too.

## Test

`VerifyTest.deletedBoardsAreComparedToo`.
