# A newcomer's stalled disk stopped a board that had one member down

## How it showed

A board of three, with one member down, was admitting a fourth server when that server's disk stalled. Two minutes later the two healthy members still refused edits.

Found by the developer who fixed [a similar stall in a random seed](../runs/three-permanent-stalls.md), and reproduced by the review of `c04ea8f6`.

## Cause

A view change had to carry on a roster change that it found in the cut, because some member might have installed it. The roster of four needs three servers.

## Fix

The coordinator that proposed a change may now withdraw it (`RosterProposal`). No quorum rule has changed. There are two new rules:

1. Only its coordinator concludes from acknowledgements that a view which changes the roster is installed (`ViewMembers.mayInstall`). Every other member learns that from it, directly or not.
   Before, the sender of an edit could conclude it too.
2. That coordinator may later cut the log just before its view, if it never concluded so, has not restarted, and finds that the reports end in that same view. It does so only if the change lacks a majority that is present and has disk space, and the installed roster has one.
   If it has carried the change on itself, the same holds for the whole run of its views.

**Why nothing safe is cut.** The proposer has left its view without installing it, so by the first rule nobody has delivered that view, or an entry of it, and nobody ever will on its acknowledgements.
A later view could have made it safe by carrying it on. But that view needed a majority of the installed roster, so a quorum of reports would end in it or later, and not in the proposer's.
A later view that is not installed yet never will be, because the quorum has promised a higher number. So nobody knows the next roster as installed, and no coordinator judges by it.
Everything that was safe earlier lies before the proposer's first cut, which is the new cut too.

From there on, the withdrawn view is like any that only a minority had logged. The new view has a higher number and replaces it in each log, senders send their messages again, and the newcomer sees that it was passed over.
The roster is proposed again once the newcomer has caught up anew.

We did not take two other ways. Waiting for the newcomer's report before proposing only moves the moment at which its failure stops the board.
Going on to a third roster, equal to the first, skips an epoch. On paper that let a replaced process count as flushed under a roster that it had never seen, and so vote in a second majority.

Once the coordinator has installed the roster of four, two servers are no majority of it, and the board waits (promise 5). It also waits if the proposer fails together with the newcomer, since it may have installed the roster first.

## Test

`StalledNewcomerTest`. Its third test fails without the first rule. `testing/spec/roster-change.pml` searches the second with `WITHDRAWALS`, and loses the order without the first (`FOLLOWER_INSTALLS`).

2,500 random seeds passed, but withdrew only 20 rosters. So 1,500 more ran on a build that withdraws most proposals within a millisecond, whether or not anything has failed. They withdrew 4,687, and passed too.

## Cost

The first edit in a view that changes the roster may take one more network hop. No format has changed.

## The attempt to break it

The argument was checked against the code for restarts, two processes of one name, removals, leavers that have erased their logs, and accepted losses. No way was found to cut a safe entry.
The model covers the cut, and leaves out the token. That is where the first rule [stalled a board](token-passed-in-an-unheard-view.md), which is fixed.

2,000 seeds, with rival sides and replaced servers among their faults, ran on a build that withdraws most proposals at once. It withdrew 8,985 rosters, and no seed lost an edit or broke the order.
Twelve failed to recover. Seven never ended a move, as that build can withdraw one roster for ever. The other five followed an accepted loss. In the two that were traced, the build had withdrawn the view that ratifies a forced roster.
The code cannot do that, because that view has the same servers and so the same majority. It must stay so, since that view is the one at which `seq` jumps. With both flaws of the build mended, those five passed, as did 300 of the seeds, which withdrew 750 rosters.

The withdrawal of a removal, and that by a lone survivor, worked and have tests now. A drain of 201 boards under load, on real servers, withdrew none of its 404 rosters.
A coordinator that dies just after its change costs one view change, which took 0.4 s in the simulator.
