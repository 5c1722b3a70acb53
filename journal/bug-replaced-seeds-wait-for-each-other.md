# Two seeds that were replaced together waited for each other

## How it showed

Two of three seeds were started on empty disks, at new addresses and with the new list of seeds. Neither joined until the third was restarted with that list too.

Found by the random simulator (seed 40028319, at `cb03dcc0`).

## Cause

A seed admits an empty server only if [its cluster knows most of that server's other seeds](bug-wrong-cluster-joined.md), and it knew them only by address. Each newcomer's list had one known address and one new one.

## Fix

An address also counts as known if the answering seed has a session there with a server whose name its cluster has on record (`JoinAdmission`).
A server of another cluster gets no session, and neither does one whose namesake answers.

## Test

`WhichClusterTest.twoOfThreeSeedsThatAreReplacedTogetherAtNewAddressesJoin` and `twoNewSeedsDoNotVouchForEachOtherToAWrongThird`.

## Cost

Two empty seeds now join a cluster that their third address wrongly points at, if it has their secret, and has servers of both their names that do not answer. That is just what a replacement looks like.
