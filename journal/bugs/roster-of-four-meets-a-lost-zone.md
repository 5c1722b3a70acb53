# After a restart, the loss of a zone stopped boards until it returned

## Who found it, and how it showed

A measurement of speed among 18 one-core servers restarted one of them, and killed its zone 40 s later. In two runs of four, 246 and 124 edits were never answered. `status` showed a roster of four, with two members in the dead zone.

Three known issues had the same cause: a newcomer that failed just after its admission stopped its board, a pinned server could lose its place, and a board whose lane was gone had a roster of two.

## Cause

A board replaced a member by adding one server and then removing the other. The restart had outlasted the stand-ins' delay, so the server's boards had taken stand-ins in the same zone, and were giving them up. A roster of four needs three, and the zone held two of them. That state lasted for as long as the returning server copied the history. Every drain and every move for load passed through it too.

## Fix

A roster [swaps a server in one change](../decisions/swapping-a-member.md), once format 14 is active. Until the swap, the newcomer has no vote.

## Tests

`StandInTest.theLossOfAZoneStopsNoBoardThatIsGivingUpAStandInThere` is the case itself. `SwapTest` has the other moves, and fails each server at each step of a swap. Three tests that were expected to fail now pass: `ConnectedMajorityTest.twoOfThreeGoOnIfTheNewcomerThatTheyHaveJustAdmittedFails`, `FewerLanesTest.aBoardOfThreeNeverHasARosterOfTwo` and `PinnedRosterTest`.
