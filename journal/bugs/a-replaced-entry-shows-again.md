# A replaced history entry showed again, and a failed sync cost a file's entries

## How it showed

A replica that had diverged showed its older, wrong entry once the file with the correct one was damaged or missing. And if the folder's sync failed just after a file had been rewritten, that server lost all of the file's entries.

Found by testers who read the archive's code. The tests below confirmed both.

## Cause

Only the newer file showed that an entry had been replaced. A rewritten file keeps its name, and after the error the archive read the new file by the old one's index, found it damaged, and dropped it.

## Fix

A stream's state in the log names the pack that replaced each range (`Successors`). Reads, surveys and merges ignore older copies, so the entry is missing and comes from a peer. After a failed rewrite the archive opens the file afresh.

## Test

In `UnreadablePacksTest`: `aReplacedEntryDoesNotShowOnceItsSuccessorIsLost`, `norDoesAMergeBringItBack` and `aRewriteWhoseFolderCouldNotBeSyncedCostsNoEntry`.

## Cost

A few bytes of a stream's state in format 12. An older copy no longer stands in for a lost one, even if the two were equal.

## What is left

A stream remembers its latest 64 such packs. A replay that corrects an unnoticed divergence is not recorded (`anEntryThatAReplayHasCorrectedDoesNotShowOnceItsSuccessorIsLost`).
