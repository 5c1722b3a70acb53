# A refused restore made a restored cluster stop calling the old one

## How it showed

An independent test of the operator's tools ran `restore` with a second file of the old cluster against the restored one. It was refused. When the old servers returned, both clusters confirmed a booking of one berth.

## Cause

The command records the old servers' addresses before it checks the boards, and a repeat replaced them. A salvaged file has none, and an older backup has outdated ones.

## Fix

From format 14 on, a repeat only adds addresses.

## Test

`SuccessionTest.anotherBackupWithoutAddressesDoesNotEndTheSearch`.
