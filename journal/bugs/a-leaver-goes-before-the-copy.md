# A leaver erased its history before anybody had copied it

## How it showed

A pause of two seconds of the new replica ended a drain when it had none of 1,200 edits. Reboots of 20 s of three servers that were being drained erased most of the history, although no disk was lost.

Found by an independent test of the history, on real servers.

## Cause

`Reconfiguration` kept a leaver only while an unsuspected member said that it was copying. It did not keep one that had been silent for 15 s, or that was copying anything itself. A member that had not been heard counted as finished.

## Fix

No server leaves before a majority of the next roster is in the view and has said that it lacks nothing. A leaver that runs also waits for the other members.
If a member that is copying goes away, `RosterReconciler` withholds the step for as long as a server that is down is given to return. [The design](../decisions/who-has-the-history.md) has the options.

## Cost

A drain whose newcomer dies waits for `--replace-after`, or for its removal. A dead server stays on the roster while no majority has the history, and the board tolerates one failure less meanwhile.

## Test

`HistoryHandoverTest.aPauseOfTheNewcomerDoesNotEndADrain` and `aLeaverThatRebootsKeepsTheOnlyWholeHistory`.
