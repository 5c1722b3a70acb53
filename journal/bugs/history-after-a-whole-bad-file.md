# History was missing after a whole unreadable file had recovered

## How it showed

`0f9f39e6` let a server start although a whole file of its log was unreadable. An independent test of that fix made the first file unreadable on all three servers of a board. They started, and declared edits 1 to 159 lost from the history. After the file had recovered and all had restarted, no server's local watch gave the whole history. That was one run. With one such server, the same check passed.

## Cause

It has not been traced.

## Fix

That part of `0f9f39e6` is undone, because a refused start is better than a loss. `FailedReadsTest.aWholeFileThatStaysBadBesideAReadableOneIsGivenUpAndKept` shows the refusal, as an expected failure.

## What is left

A bad area that covers only most of a file is still given up after a minute, and may have the same effect. Nobody has tried that.
