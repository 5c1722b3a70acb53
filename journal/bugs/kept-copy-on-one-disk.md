# A kept copy was on one disk, and no drain moved it

## How it showed

A kept copy can be the only home of confirmed edits. They were lost with its server's disk, even after that server had been drained.

Found by a review of the promises that the documents had weakened.

## Cause

[Kept copies](../decisions/kept-copies.md) were designed to need no directory, and so involved no other server.

## Options

| Option | Verdict |
| --- | --- |
| Restore the copy as a replicated board, by the steps of a backup and a restore. | Not built. A restore drops held moves, and needs a state that the app can rebuild. A board's history expires and gives way, a board takes edits, and it can itself lose its majority. Each would have needed an exception. No code could have gone, since a copy must still be read on a fenced server, before finalizing, and while it is frozen. |
| Send the bytes, and list each duplicate under a name of its own. | Not built. A repair would undo the deletion of any one of them. |
| Send the bytes, under one name. | Chosen. A copy never changes, so it needs no order. A duplicate is an ordinary set-aside copy, which the existing code reads, salvages, mends and compares with its board. |

## Fix

The directory has a row for each copy and holder. Every three seconds, a lane with copies asks a whole mirror what to do (`CopyPlacement`), and sends log and history to servers that lack them (`CopySender`). The receiver logs the description last, so a crash leaves no part of a copy.

The plan may be stale, so it only causes duplicates. A drained server gives its copy up when two active servers have said, after a sync, that they have replayed at least as much as it may have (`CopySpreader`). Even then the copy stays on its disk for a week. A holder with a damaged copy gives way to one with more, and can then get the whole.

A deletion goes to all holders. Each reports it to the directory until the copy expires, and an absent holder's row stays marked until it returns. Otherwise a repair would bring the copy back. A read is 404 only on the word of a deletion or of the directory itself, since the copy may have moved. `ok-to-stop` refuses to stop a copy's last holder.

## Test

`KeptCopySafetyTest.aCopyOutlivesTheDiskOfItsDrainedServer` and `KeptCopyDuplicationTest`. Random runs with rival sides now end by wiping a server that has a copy.

## Cost

Three times the room. A holder that is down for a few seconds is replaced, and a surplus is never removed, so there can be five on running servers. The alert fires on each.

## What is left

A copy is not duplicated if its server cannot replay it, nor is one for which no other server has room. History from before a hole, which no request can read, is not sent.
