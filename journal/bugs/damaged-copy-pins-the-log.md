# One bad bit in a copy that was set aside kept the log from shrinking

## How it showed

After one bit of a set-aside copy had flipped, the server reclaimed no segment any more, and its disk stayed full.

Found by the review of `c04ea8f6`.

## Cause

`carryForward` did nothing if a frame failed its checksum, and told nobody. It is the only way to move a copy or a piece of the mirror, and segments are freed strictly oldest first.

## Fix

The owner is told. The damaged part of a copy is erased, and `salvage` exports what comes before it, and exits 1. The mirror is written again from memory.
A group makes a new checkpoint as soon as its state is confirmed, and meanwhile only the damaged step is read again.

## Test

`SetAsideCopiesTest.aBadBitCostsTheEndOfTheCopyAndDoesNotPinTheLog` and `LargeMirrorTest.aPieceThatRotsWhileTheServerRunsIsWrittenAgain`.

## Cost

None. A group whose log is damaged, and whose state no peer can confirm, still pins the log until a peer returns: its memory then has the only good copy.

## The attempt to break it

The bit was flipped in a live, idle board instead, on each member in turn, with and without restarts. [That could still pin a full disk](idle-board-pins-a-full-disk.md), although the peers were up.
