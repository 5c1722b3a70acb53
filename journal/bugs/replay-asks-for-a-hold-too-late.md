# An app that would not grant a hold again lost its board

## How it showed

An independent test of users' apps closed a depot while a move held it. That app's `hold` threw while the depot was closed. Both edits were confirmed, and the next rebuild lost the state on every replica. An app that merely rejected the hold fared the same.

## Cause

The replay log has a held part at its commit. A replay asked for the hold there, in a state in which the live run had never asked. A rebuild likewise asked for each open hold, and did not survive a throw.

## Fix

`Replay` takes such a hold before the latest earlier step at which the app grants it. An open hold that throws is treated like one that is rejected: its part is later tried as an edit.

| option | verdict |
| --- | --- |
| Log the step at which each hold was granted | It needs a new format, and leaves the logs that are already stored unreadable. |
| Let the live run ask again at the commit | It changes the outcome for apps that work today. |
| **Search in the replay** | Chosen. It also opens the boards that an earlier build could not. |

## Cost

Two further replays for each such part, once. Apps that keep the contract pay nothing.

## Test

`HoldGrantedOnceTest`. Three of its four cases fail without the fix; a rejected open hold was already tolerated.

## The attempt to break it

A tester's app granted one hold at a time, and took its lock before it threw. Real servers lost its board again. The search makes all its tries on one state, where the first hold that it finds stays taken, and a throw can spoil the rest.
If the search fails, `Replay` now moves the hold back one step at a time, each on a new state. That costs a replay for each step (`aHoldThatThrowsInAnEarlierStateDoesNotSpoilTheSearch`).

## What was left

A hold whose effect depends on the state at its grant still lost the state. Format 13 therefore takes the first option above, and [records every call](../decisions/exact-replay.md). The search is now `SearchingReplay`, and serves older logs.
