# `status` did not report the lost copies of a removed server

## How it showed

A server whose copies were declared lost was removed, and later started again. It set the copies aside, and they may have confirmed edits, but `status` did not say so.

Found by a tester of the operator's tools, by reading the code.

## Cause

`status` asks only the servers that it lists, and does not list a removed server that holds no replica.

## Fix

It first asks the removed servers that are not known to be down, and lists those that answer with such copies as `removed`.

## Test

`SetAsideTest.aRemovedServerIsListedIfItRunsAndKeepsACopyThatWasDeclaredLost`.

## Cost

`status` can take a tenth of its timeout longer if a removed server was switched off without being reported down. A server's `state` has one more value.
