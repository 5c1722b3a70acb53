# After a second restore, nobody called the first cluster

## How it showed

An independent test of the operator's tools restored a backup at new addresses, backed that cluster up, and restored it again. When the first cluster's servers returned, they and the third cluster each confirmed a booking of one berth.

## Cause

A backup saved only its own cluster's addresses.

## Fix

It also saves those that its cluster calls, unless that is a trial. The advice after a failed restore no longer suggests wiping a cluster that has served.

## Test

`SuccessionTest.theBackupOfARestoredClusterHasTheOldAddressesUnlessItIsATrial`.
