# An absentee that crashed as it returned disowned the last history

## How it showed

An absentee had a board's only history, and was killed while it fetched the state. After its restart it told its peers that it lacked everything, and they logged the edits as lost. If it was then drained or removed, it erased what it had not taken back yet, and was cleared.

Found by an independent test of rosters and stand-ins, on real servers, in `8cc89249`.

## Cause

That a replica had taken over a parked history was known only in memory. After the restart the empty replica declared all edits missing. Two further mistakes made that a loss. A stream knew of stored edits among the missing ones only if it had held them in this process, so it did not offer them. And a replica told its peers that it lacked edits which it was about to take back from its own disk.

## Fix

`EditHistory` recognises an inherited stream by its note, which it removes once it has a state. Each survey tells the stream what the packs really have, so `ArchiveStream.unconfirmed` is right after any restart, also after a damaged log. A replica answers `UNCONFIRMED` for such edits, and no peer calls them lost until it has looked. A replica without a state gives its history to no kept copy.

## Cost

The new answer needs format 14. Until then a gap can be logged for some seconds, and is mended.

## Test

`LastHistories` in the random simulator, which `SwarmTest.theLastCopyOfAHistoryIsKept` runs.
