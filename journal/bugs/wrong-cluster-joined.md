# An empty server joined the wrong cluster, and stayed there

## How it showed

Two clusters shared a secret. One of a new server's three seeds belonged to the other cluster, and its right seeds were silent. It joined the wrong cluster, and stayed there, ready and answering 404, after the right seeds were back.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

One seed must be enough to join, and the seeds were not consulted again afterwards.

## Fix

Unless most of its seeds name one cluster, an empty server sends its list of seeds with its request to join. The seed admits it only if its cluster lists that server, or knows most of those addresses,
as those of its servers or from the seed's own list (`JoinAdmission`). So one right seed is still enough, and a wrong one refuses. The server logs that, refuses clients, and joins the right cluster when that answers.

A server can still have joined with another list, or before this rule. So it records on disk when it has seen most of its seeds in its own cluster. Until then it keeps greeting them, and `ClusterCheck` stops it if most of them belong to another cluster, also after a restart.

## Test

`WhichClusterTest.aServerThatJoinedOnTheWordOfAWrongSeedStopsOnceTheRightOnesAnswer`, `anEmptyServerDoesNotServeTheClusterOfItsOneWrongSeed`,
`anEmptyServerWithOneWrongSeedWaitsForTheRightOnesAndJoinsThem` and `oneSeedIsEnoughIfItsClusterKnowsTheOthers`.

## Cost

One more field in the server's identity, and two in the request to join. A new server waits if most of its seeds are silent and are unknown to the cluster, as when it lists them by addresses in front of a NAT that the answering seed does not use. Correct its list then.
Such a list looks exactly like one whose silent seeds are the right ones, and whose one answer is from the wrong cluster.
Seeds that were [replaced together](replaced-seeds-wait-for-each-other.md) used to wait in the same way.

## What is left

Nothing, unless most of the list points at the other cluster, which makes that the server's cluster, or two seeds look just like [that cluster's replacements](replaced-seeds-wait-for-each-other.md#cost).

## The attempt to break it

A server that had joined, or was upgraded, with an outdated list of seeds [was stopped later](outdated-seeds-stop-a-healthy-fleet.md); that is fixed.
A server that listed its seeds by host names [could not join while half of them were down](host-names-keep-a-server-out.md); that is fixed too.

A tester on real servers started two empty seeds that listed each other and one server of another cluster. In 3 of 25 such starts they joined it. A seed watches the other seeds until it is in doubt, and it looked for doubt only every 50 ms.
The wrong seed's snapshot could come sooner after their session began. An empty mirror now checks again before it takes an event (`MirrorSubscriber`), which costs nothing.
`WhichClusterTest.aNewSeedDoesNotFollowAWrongOneWheneverTheirSessionBegins` tests that.

A second developer then attacked that check, and the rule about shared names, in simulated time. Two attacks succeeded, and both are fixed:
a seed followed a wrong one [that was founded while it watched](seed-follows-a-wrong-founding.md), and a namesake got in [through its groups](namesake-joins-through-its-groups.md), which is still open.
The names of removed servers, on either seed or on both, let nobody in (`WhichClusterTest.twoNewSeedsDoNotPassForReplacementsUnlessBothNamesAreInUse`).
