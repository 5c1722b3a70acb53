# Replacing disks in turn erased most of a large audit log

## How it showed

An independent test of the operator's tools wiped three servers one after another, and waited for `ok-to-stop` and `/readyz` each time. About 200,000 of 320,000 audit records were lost.

## Cause

The all-clears waited for replicas and histories, but not for the audit log's copies. A drain did not either.

## Fix

A new disk counts as filled only once each neighbour that runs has said that it has no copies left to make (`JournalRefill`). A drained or removed server is cleared only once two others have its records, or one if no second answers (`AuditCopies`).
The question is an empty append to a journal that does not exist, so it needs no new format. A server of `4ee577bd` always answers that it has finished.

Testing the fix showed two mistakes in it. A new server that could not reach a neighbour stayed unready, because it did not monitor that neighbour and so never suspected it. It now monitors those that it waits for.
And a drain passed over each neighbour that was slow or full, even if that left none. One must now have the records.

## Cost

A new disk is ready up to a second later, and later still beside a large audit log. A drain waits while no neighbour can store its records.

## What is left

A dead server's removal ends when its boards are rebuilt, even if its audit records are still being copied. They have two other copies meanwhile.

## Test

`AuditAllClearTest` for the copies, and `ReadinessTest.aNewDiskWaitsForTheAuditLog` for the all-clears.
