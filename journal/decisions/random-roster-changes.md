# Random roster changes in the simulator

**Decision:** In every third random run a simulated operator changes rosters during the faults, and a checker tests the
rules of a roster change directly instead of waiting for a lost edit. This found six bugs, and Spin refuted one tempting
fix. **Commit:** `d3bdd9e`, then `06bec8f`. **Status:** partly superseded by [boards-made-again](boards-made-again.md):
names of deleted boards are no longer reused, so the parts about reuse are history.
[checking-real-losses](checking-real-losses.md) added losses that really lose edits.

**Problem.** Changes to a board's *roster* (the servers that hold it) had a Spin model and scenario tests, but no random
simulation ever changed one. And [the model](roster-model.md) suggested that random faults alone would rarely find a
bug: its broken variants lose an edit only when a bad disk, an edit and three view changes come together.

## Choices

**Judge a rule where it is broken.** Waiting for a lost edit needs all three coincidences. So
`InstalledRosters` looks for the joint view's very bytes on the disks, and holds each replica's belief
against what was delivered. Most of [the planted roster bugs](planted-bugs.md#earlier-results-for-roster-changes) then fall within 50 seeds.

**Every third seed**, so that the others are drawn as before. These runs are twice as long, since a change
takes a second or two. A build still runs 3,000 seeds: with fewer, it would miss more of the rarest planted bugs.

**A loss that loses nothing.** Checkers that forgave a lost edit after `accept-loss` would forgive bugs too.
`MajorityLossFault` waits until a survivor of every group has delivered all that anyone has, and then wipes a majority.

**A name was reused ([no longer](boards-made-again.md)) only when no call or watch of the old board was open**, since the checkers know boards by
name. Dated multi-board edits were still resent across that moment. The new board got no `atLeast` reads,
history or watches: a replica that slept through the deletion would have answered them with the old board, and
nothing in the API told the two apart.

## What was found

Each fix has a scenario that was seen to fail without it.

| Bug | Found by |
| --- | --- |
| After a loss was accepted, a sole survivor's clock was "a majority". It ran 35 minutes ahead, and the board expired every edit. The floor now needs two clocks. | a seed |
| A drain was accepted for a server that a board was not on yet, but would need. The earlier drain then never ended. | a seed |
| A local watch of a replica that was erased while still empty ended with a nameless `ended`. | seeds |
| The directory had left the seeds, and an old disk's mirror showed it on them. The fallback to the seeds' mirrors left out those on that roster, which was all of them. So the mirror never moved again, and nor did the boards whose sequencer was there. | seed 12,189 of the first 15,000 |
| An `accept-loss` that stuck on a wire arrived after the board had grown whole again. It found that server cut off, and decreed it the board a second time: two orders. A rescue now names its roster. | reading, while writing the plot |
| A board that took over a name inherited its forebear's floor for all edits, so one move dated by a fast clock made it expire them. It then bound only the moves that the board decided. | a wrong guess at the first bug's cause |

Four more of the first 15,000 seeds failed by the simulator's own fault: it tampered with a sole survivor, wiped
one, read a board twice in one cut, and did not know that a decree takes a server off the roster at once.
So did four of the second 15,000: three waited for a removed server to be ready, and one pinned a board on a drained one.

## A fix that Spin refuted

Three servers take in a fourth, which dies before it logs the view. Then one disk is lost. That is within the
assumption, but only two of four are intact, and the board waits for ever. The first 300 seeds stuck on half
of four several times, there because `MajorityLossFault` had wiped exactly half.

Two of four meet every majority of three, so we let the whole roster's answer count with half of it intact. The
seeds passed, and so did the quick searches. The deep search with three lost disks and none old broke `numbersRise`
after 3.7 million states, where the old rule holds. Asking for a *proven* half fails alike, and this time we read the
trail. Two of the former three cut a view while the change is unfinished, and then both lose their disks. The other half
of the four never heard of that number, and may cut it again. A half would also have to be a majority of the former
roster, which a member no longer knows; that we have not modelled. Lost disks alone must never give a wrong answer, so the rule
is as it was, and the board waits. The simulated operator accepts the loss in that one case, and the checkers
see that it loses nothing.

## Limits that the seeds keep clear of

- **Every seed is wiped** after the directory has left them. An empty server believes only its seeds, so they
  never rejoin. One seed found this; now one of them always keeps its disk.
- **An old disk on a sole survivor** would be a whole roster by itself, however much later. That is by argument.
