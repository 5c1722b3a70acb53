# Two seeds that were replaced together waited for each other

## How it showed

Two of three seeds were started on empty disks, at new addresses and with the new list of seeds. Neither joined until the third was restarted with that list too.

Found by the random simulator (seed 40028319, at `cb03dcc0`). Seed 45007020 then showed the same for two seeds that had been removed.

## Cause

A seed admits an empty server only if [its cluster knows most of that server's other seeds](wrong-cluster-joined.md), and it knew them only by address. Each newcomer's list had one known address and one new one.

## Fix

An address also counts as known if the answering seed has a session there with a server whose name its cluster has on record, and the joiner's name is on record too (`JoinAdmission`). A removed server counts only while its recorded address is in the answering seed's own list of seeds, or it answers at an address of that list.
The latter is for a removed seed that is replaced twice while its first address still leads to it (seed 90002802 at `7e172718`, which passes with it).
A server of another cluster gets no session, and neither does one whose namesake answers.

## Test

`WhichClusterTest.twoOfThreeSeedsThatAreReplacedTogetherAtNewAddressesJoin`, `seedsThatWereRemovedAndAreReplacedTogetherJoin` and `twoNewSeedsDoNotVouchForEachOtherToAWrongThird`.

## Cost

Two empty seeds now join a cluster that their third address wrongly points at, if it has their secret, and has servers of both their names that do not answer. That is just what a replacement looks like.
Removing two seeds does not end that until the third's list is updated. But a server that joins under a removed name stays removed, so it is not ready and gets no replica.
Other removed servers do not count, since a cluster collects ever more such names. To bring two of those back together as seeds, undrain them first.
A seed with a new name does not benefit from the rule. If it arrives together with a replaced one, they wait until the third is restarted with the new list, since they look just like two strangers that share one name with the cluster.

## The attempt to break it

The first version did not look at the joiner's name. A tester on real servers showed that one shared name, even that of a removed server, then let both seeds into the wrong cluster:
the stranger was admitted on its neighbour's name, and the neighbour on the stranger's address. `WhichClusterTest.norDoTheyIfOneHasTheNameOfAServerThatIsDownThere` tests the correction.
