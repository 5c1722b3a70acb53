# A true `vouch` let a replaced server fork its board

## How it showed

An independent test of the disks cut s2 off, vouched for it, and then started s2 on a copy of its volume elsewhere. When the first process reached s3, both sides confirmed a ship for one berth under one `seq`, and one of the edits was lost at the heal.

## Cause

A quorum discounts a process if another has been admitted in its name since its last flush. A `vouch` switched that test off, because the other process is usually an earlier run on the same disk that died while it was being admitted.
The flag had no date, so it also excused admissions that came afterwards.

## Options

| Option | Result |
| --- | --- |
| Let a `vouch` excuse nothing | Safe, but a server that crashes twice beside a dead one would need `accept-loss`. |
| Excuse admissions up to the replica's own promise | This was the report's proposal. Spin breaks it (`VOUCH_HAS_OWN_DATE`): the replica may have promised a proposal that nobody else heard of, and the others then admit the copy under a lower number. |
| Excuse only the admissions that the replica knows of | A stalled peer does not publish its admissions, and a record keeps only the highest rival, so a later one with a lower number would hide behind it. Not built. |
| **Excuse admissions up to a number that enough peers have promised** | Chosen. A later admission needs a majority of the other servers, and so a higher number. |

## Fix

`Standing.vouchedThrough` replaces the flag, and `ProofHandover.passedNumber` computes it. A `vouch` does nothing to a process that has been flushed since it started. The library's `Group.vouch` takes the same path.

The number is sent only in format 12. At first a `vouch` in format 11 excused nothing. Seeds 420, 1123 and 1786 then showed groups that no `vouch` could restart, and a stalled directory cannot be finalized.
Sending the number regardless worked, because `4ee577bd` reads any number but 0 as true, but it went round the version gate. So until `upgrade finalize` the flag keeps its old meaning, and is set only if enough peers are in reach to have a number. Fresh seed 270203693 forked a directory in format 11 without that condition.
Until then the bug remains for a restarted server that is vouched for beside a peer, and is then cut off before it is flushed.

## Tests

`VouchTest`, `AdmissionsTest.anAdmissionAfterAVouchBeatsIt`, and the searches of `inherited-proof.pml` with `VOUCH COPIED_DISK`. A quarter of the random replacements now follow a true `vouch` (`Replacements`).

## Cost

None for an edit. If a server died while it was being admitted, and too few of the peers in reach heard of that proposal, its `vouch` has no effect, and the board needs another server or `accept-loss`.

The number comes from the peers' statuses, which may name a promise that is not yet on their disks. Peers that are in a view change are left out for that reason. The model's promises are durable at once, so it does not cover a peer that leaves a view change and crashes before its sync has ended.
