# Replacing servers one at a time erased the history

## How it showed

Three machines were switched off and removed in turn, each after `server remove`, `/readyz`, `status` and `ok-to-stop` had said to go on. Half of 1,200 edits were then answered with 410.
The same happened when wiped servers returned with fewer lanes, whether another server or a sibling lane took the board over.

Found by independent tests of the history and of lanes, on real servers with a narrow link.

## Cause

A move ended with the roster's change, and a dead server left the roster as soon as the newcomer had the state. No report showed that the newcomer was still copying the history. Its server had been ready before, and stayed so.

## Fix

Surveys report which members are copying. `ok-to-stop` does not count those. A board that is short of whole copies is listed as `copying` and counts as moving, and `drain` and `remove` wait for it.
A server that has lost lanes asks for the status before it is ready (`FormerLanes`). [The design](../decisions/who-has-the-history.md) has the options.

## Cost

`drain` and `remove` last as long as the copy. They, and a server that has lost lanes, also wait for copies of boards that the server never held.

## Test

`AllClearTest` and `HastyOperatorTest`.
