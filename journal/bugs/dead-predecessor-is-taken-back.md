The wait that this fix left is closed by [a later decision](../decisions/replacement-is-final.md).

# A group took back a replaced process that had ended, and then waited for the operator

## How it showed

A replaced server's first process woke beside one member that was cut off, and was switched off as the network healed. Another member restarted before the successor had been flushed again.
The group then waited until the successor was restarted too, although every server ran and every disk was sound.

Found by the random simulator (seeds 11810, 42015213 and 42063755).

## Cause

A view may name an invited process that has not reported. So the group took back the first process in the moment before it was suspected, which [supplanted](replaced-servers-and-an-old-disk.md) the successor.
A supplanted process that calls itself proven does not complete the whole roster, and after a restart of one of three members no other rule is met.

## Fix

The wait stays, and the group avoids the state. It takes a supplanted process back only if both of these hold:

- The process has answered that very proposal, by a status with its promise, which needs no sync. The coordinator waits up to a second for that (`CoordinatingPhase`).
  If the answer comes later, it counts for the next proposal, so that a distant server is not left out for ever (`GroupPeer.hasAnswered`).
- The coordinator's mirror lists that process under its name (`GroupPeers.isBarred`). A program with no registry of names, and a forced roster, do without this. So does the directory, for a process that has restarted.

The first rule holds for every log that a view admits to its roster, even an empty one. In seed 44007385 a member proposed a former machine that was empty and had just ended, and logged in the recheck that the running successor was supplanted.

Both rules only leave a process out of a view, which is always safe. A supplanted log counts towards no majority, so no quorum is lost by that.

## Test

In `ReplacedServerTest`, `aFirstProcessThatEndsAsItIsProposedIsNotTakenBack`, `aFirstProcessThatWakesAsAnotherMemberRestartsDoesNotStopTheBoard`, `aFirstMachineThatHasRestartedIsNotTakenBackBeforeItHasRegistered`,
`anEmptyLogThatFallsSilentAsItIsProposedIsNotNamed` and `aSupplantedSuccessorIsTakenBackThoughItsReportIsAlwaysLast`. The four seeds pass, with the same simulated operator.

## Cost

A view change that admits a supplanted or empty log of its roster waits for its answer, until it is suspected or for a second. One sequencer waits that long only once for a process that then answers. A replica that waits for a registration looks at its mirror ten times a second.

## What is left

A first process is still taken back if it runs, and the directory lists it because its successor has not registered. That is needed, since the successor may be dead.
If the first process then ends, and another member restarts before the successor's next flush, the group waits, and `status` names the successor. Restarting that, or `vouch` for the other member, ends the wait.
`ReplacedServerTest.aFirstProcessThatWasTakenBackAndEndsAsAnotherMemberRestartsDoesNotStopTheGroup` is expected to fail.

Of 12,539 fresh seeds with replaced servers, four still failed that way at `c14027fe` (54076730, 54078745, 54086051 and 54112584), and none in any other way. That is about the rate from before the fix, so it has removed only some of the ways to this state. All but 54086051 still failed once empty logs had to answer too.
In all four, a running first process was taken back in the seconds that a successor needs to register at a new address, and was then switched off.
A delay of some seconds before taking it back would probably let those seeds pass, and was not added. A first process that runs and is listed usually refutes its successor's claim, and keeps the name.
The group would then be open to the same wait during the whole delay, in the more likely of the two cases.

That wait cannot be dropped, not even if no other voter is proven. The process that was taken back may still run, and may have helped to replace a second member.
That member's first machine may have restarted, and the third may be on an old disk from before that. The three that meet see the same as in the harmless run, and would fork the group.
The model's `WAIT_ONLY_BESIDE_PROVEN` and `ReplacedServerTest.norDoTheyIfTheSecondHadRestartedWhileItWasCutOff` show such a fork.

## The attempt to break it

A tester on real servers started a server on its disk from before a wipe, with syncs that took 1.3 s. The first version of the rule waited for the report, which needs a sync, and dropped a late one.
So that server never rejoined, and each new proposal stopped its healthy boards for a second, which was 70 to 80% of the time. In the simulator a round trip of 1.1 s did the same.
The promise and the late answer now count, as described above. `aDiskFromBeforeAWipeRejoinsThoughItSyncsSlowly` and `aDiskFromBeforeAWipeRejoinsThoughAllItsAnswersAreLate` test them.

A process that has not answered when the recheck begins is dropped from the proposal. An answer during the recheck could otherwise add a member whose admission the quorum has not logged as carried out.
