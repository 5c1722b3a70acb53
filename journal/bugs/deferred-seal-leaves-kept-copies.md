# Before finalizing, every deletion left kept copies

## How it showed

A tester deleted boards on a healthy cluster that was not finalized. Both followers made a kept copy each time, and backups brought the deleted boards back.

## Cause

Followers defer deliveries. A deferred seal was neither in the state nor among the undelivered entries, which are the two places where `LoggedEdits` looked. After finalizing, the directory's record of the seal hid that.

## Fix

`LoggedEdits` delivers the deferred entries before it judges. An adoption's list of seals had the same blind spot, and now asks `LoggedEdits` too.

The tester suspected that deferred *edits* could make a replica count as unedited. We found no way, because `Board.mayDefer` requires an applied edit. The judgement no longer depends on that.

## Test

`DeferredSealTest`.

## Cost

None that matters: those entries were about to be delivered.
