# Two seeds that were replaced together waited for each other

## How it showed

Two of three seeds were started on empty disks, at new addresses and with the new list of seeds. Neither joined until the third was restarted with that list too.

Found by the random simulator (seed 40028319, at `cb03dcc0`).

## Cause

A seed admits an empty server only if [its cluster knows most of that server's other seeds](bug-wrong-cluster-joined.md), and it knew them only by address. Each newcomer's list had one known address and one new one.

## Fix

An address also counts as known if the answering seed has a session there with a server whose name its cluster has on record, and the joiner's name is on record too (`JoinAdmission`). Removed servers do not count.
A server of another cluster gets no session, and neither does one whose namesake answers.

## Test

`WhichClusterTest.twoOfThreeSeedsThatAreReplacedTogetherAtNewAddressesJoin` and `twoNewSeedsDoNotVouchForEachOtherToAWrongThird`.

## Cost

Two empty seeds now join a cluster that their third address wrongly points at, if it has their secret, and has servers of both their names that do not answer. That is just what a replacement looks like.
A seed with a new name does not benefit from the rule. If it arrives together with a replaced one, they wait until the third is restarted with the new list, since they look just like two strangers that share one name with the cluster.

## What is left

Two seeds that had been removed, and are then started on empty machines at new addresses, wait in the same way. `FailingSeedsTest` replays simulator seed 45007020, in which that happens, and is expected to fail.

## The attempt to break it

The first version did not look at the joiner's name. A tester on real servers showed that one shared name, even that of a removed server, then let both seeds into the wrong cluster:
the stranger was admitted on its neighbour's name, and the neighbour on the stranger's address. `WhichClusterTest.norDoTheyIfOneHasTheNameOfAServerThatIsDownThere` tests the correction.
