# Held `json` patches crashed servers at every restart

## How it showed

120 two-board edits of 250 KB put servers with 512 MiB into a crash loop.

Found by the review of `c04ea8f6`.

## Cause

A hold kept its parsed operations, which took up to a hundred times their text. The limit on holds counts text, and for each board.

## Fix

A hold keeps the text and parses it again, and its locks keep only their paths' text. Holds count in `BoardMemory`, and a board does not vote without room for one.

## Test

`JsonAppTest.aHeldPatchTakesLittleMoreMemoryThanItsText` and `BoardMemoryTest.aPartOfAMultiBoardEditNeedsRoomToo`.

## Cost

A held patch is parsed once more.
