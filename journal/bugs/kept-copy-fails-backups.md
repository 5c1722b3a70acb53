# One kept copy that was unreadable or deleted failed a whole backup

## How it showed

A developer found the first case by reading. A tester of fixes saw real servers list a deleted copy again, when a holder returned that had missed the deletion. In the simulator, a backup then gave up after 32 rounds.

## Cause

A server refused to list any board while one copy had not been read through, since it did not know that copy's app. A list also believed a holder over the directory's record of a deletion.

## Fix

An unread copy is listed without an app. The backup reads it like any board, and names it as missing if that fails. If it succeeds, a later list gives the app. A list of boards leaves out the copies that the directory knows to be deleted.

## Test

`HarmlessCopyTest`.

## Cost, and what is left

The command of an earlier release is still refused while a copy is unread, because it cannot leave a board out. `status` still shows a deleted copy until its returning holder has dropped it.
