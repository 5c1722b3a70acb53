# A Java watch never loaded a board in doubt

## How it showed

A session had exported or labelled a board, which later fell in doubt. Its watch got no snapshot and was told `Stalled` and `Live` in turn, and `readAtLeast` waited, until the decider returned. Found by an independent test of the clients' latest fixes.

## Cause

Since a05ef2da, a session that has shown something without a `seq` believes only the board's majority, and asked it by a default read. A board in doubt refuses those. A watch that stalled before its snapshot did the same.

## Fix

After that refusal, `ReadInDoubt` follows the history to an empty page, which is given only after a read barrier, and then reads from the same server. The TypeScript client does much the same. It costs at least three more requests for each such read while the doubt lasts. A read that the caller wanted as a default read still waits.

## Test

`NeverOlderTest.aBoardInDoubtIsReadOnceItsHistoryHasEnded` and `aBoardInDoubtIsWatchedOnceItsHistoryHasEnded`.

## What is left

These were seen in the code, and not run. A board in doubt that is edited in every round trip gives no empty page, so the read waits for a pause. A server outside the roster may forward the last read to another member than the empty page came from. That state has every edit, but may lack the newest labels.
