# Repeating an installed change of roster cancelled the next one

## How it showed

A program on the group library repeated its call for a server that had been added, while the members waited for another. That one was never added.

Found by an independent test of the core.

## Cause

`Roster.with` returns the same roster for a member, and that replaced the pending intention.

## Fix

A request for the installed roster itself changes nothing.

## Test

`GrownGroupTest.repeatingAChangeThatIsInstalledDoesNotCancelTheNext`.
