# `accept-loss` misjudged the server that a board was moving to

## How it showed

A board lost all three copies just as it was to gain a fourth server, which was healthy and had no copy yet. `accept-loss` told the operator to name the three. With those named it was refused, because the board "may have a copy" on the fourth.

If that server did have a copy, and one member survived too, the board went on without the new server unless it reported the higher `seq`. But a `seq` shows only what was delivered. A log can be further on, as after a restart with a long replay, so a confirmed edit that this server held could have been given up.

Found by testers, by reading the code.

## Cause

The directory writes a board off only if it is told that none of its servers has a copy, and it was told only the operator's list. The survivors were the roster's remaining servers and the one furthest copy.

## Fix

The command also tells the directory of the board's servers that have just answered its survey. It gets that far only if no answer showed a copy.

Every server that has a copy under the same roster and epoch as the furthest one is a survivor, unless it is named as lost. The flush then compares their logs, as it does those of members. Such a copy is of the same chain, so it brings in no other order.

## Test

In `QuorumLossRecoveryTest`: `aMoveTargetWithoutACopyNeedNotBeNamedAsLost`, `aLearnerWithACopyIsASurvivorSinceItsLogMayBeAheadOfItsSeq` and `aLearnerThatIsNamedAsLostIsNotWaitedFor`. The second checks who survives. No run has shown an edit being lost.

## Cost

Availability: a forced roster needs all of its survivors, so the board now also waits for that server to catch up. Naming it as lost leaves it out.

## The attempt to break it

On real servers, 24 boards lost two or three servers during a resize. Those that lost two went on whole. Of those that lost three, 20 were written off, and four went on from a learner's partial copy.
