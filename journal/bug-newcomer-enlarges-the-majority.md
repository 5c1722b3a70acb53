# A newcomer that failed stopped a board that it was to repair

## How it showed

A review of the known waits found two cases. A board of three with a dead member admitted a fourth server, and stopped if that one failed, although two members had every edit. A board whose host had lost a lane passed through a roster of two.

## Cause

A roster changed by one server at a time. Adding first raised the majority to three, and removing first left no tolerance.

## Fix

A member that the group misses is swapped for its successor in one change. The majorities of the two rosters need not meet, so a swap has three rules of its own.

1. A view change that carries an unfinished swap on needs a quorum of reports from each roster (`FORMER_QUORUM_SUFFICES` loses an edit). The newcomer counts as it would if the swap were installed.
2. The roster names the view that first proposed it. Only a flush in that view or a later one shows that a member knows the admissions.
3. The reporters that carry a swap on log every admission that any of them knows. This rule comes from an argument about rival proposals. The model has it, but no search was run without it.

The first rule alone holds in `roster-change.pml`, and had been thought sufficient. `two-processes.pml` refuted that (`EPOCH_SUFFICES`). A newcomer is flushed in a proposal that fails. A member is then replaced while its first process still runs, and a swap of the same epoch is installed without the newcomer. The newcomer and the first process are now a majority, and neither knows of the replacement.

A second counterexample, with four views, was the model's own: it did not admit a learner anew at each proposal, as the code does. So swaps depend on that rule too.

A leaver that is alive, or may have history that the others lack, is still replaced in two changes. The first attempt asked the directory who is down, which learns it too late.

## Cost

A swap needs format 12, and adds a number to the roster. If a suspected leaver may still be needed for its history, the repair waits up to 15 s for it to be alive or gone.

## Tests

`ConnectedMajorityTest.twoOfThreeGoOnIfTheNewcomerThatTheyHaveJustAdmittedFails`, `FewerLanesTest`, `RosterSwapTest`, `QuorumRuleTest`, and the random fault `HalfInstalledRosterFault`.

## What is left

If the coordinator fails in the middle of a swap and the leaver returns, the leaver and the third member wait for the coordinator or the newcomer. They cannot tell whether those two have confirmed edits. With two changes they waited likewise, as two of four.

A member that fails just after a newcomer was added beside it still leaves a roster of four, until it is removed.

The search with four views and two processes of the newcomer ran out of memory after 142 million states, without a counterexample.
