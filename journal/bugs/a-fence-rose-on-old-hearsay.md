# A server was fenced again by rivals that it had found wiped

## How it showed

The CI found it, on one seed, after other changes had shifted the timing. Fenced seeds were wiped, and a survivor's fence fell. It rose again 1.7 s later. That ended the survivor's sessions, and so the survey of an `accept-loss`, which answered "ask again". Nothing was lost, and no answer was wrong.

## Cause

A server that is told of rivals first asks whether its own directory works, which takes two seconds if that is silent. It then raised the fence, even if a meeting had meanwhile shown that those servers follow no other directory. It noticed only rivals that the directory had struck off, and a silent directory strikes off nobody.

## Fix

Striking a rival off also drops what others have said of it and is still waiting. A rival that does still run is named again in the next round. No message has changed.

## Test

`WhichClusterTest.aClusterThatInitFoundedOnCutOffSeedsIsFencedAndTheOldOneGoesOn` fails on seed 2 without the fix. No test forces this order of events.
