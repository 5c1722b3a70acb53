# Founders that listed each other in different orders took half a minute to begin

## How it showed

Each member of a new chat listed itself first, and the first message took 32 s. Nothing wrong was delivered.

Found by a tester who tried to break [the fix for a wrong roster](library-believes-a-wrong-roster.md), with the chat example.

## Cause

Each replica kept the order that its program gave, so several had rank 0. They proposed the same view numbers, and ignored each other until they gave up.

## Fix

`GroupCreator` sorts the roster of a new group by name.

## Test

`GrownGroupTest.theOrderInWhichEachServerListsTheFoundersDoesNotMatter`.

## Cost

A program can no longer choose a new group's first sequencer by listing it first.
