# A fenced side took over without a command

## How it showed

It was partly a known issue, and an independent test reproduced it. Two paused servers of three were declared lost. One woke and was fenced. When the other woke, the old side served, and default reads lacked edits that had been confirmed meanwhile.

## Cause

A server whose directory could not record its fence ranked the two sides anew once that directory answered. Its own vote was what made the directory work, and a working directory outranks one of a single member.

## Fix

A member of the directory keeps its fence, and records it for all. Until it has, the serving side counts as working towards that directory, so it does not give way in between (`Meetings`). A server outside the directory still ranks anew, since one that was cut off together with a stray server would otherwise stop a working fleet.

## Test

`FenceTest.theReturnOfAnotherMemberDoesNotMakeAFencedSideServe`. Two cases of `SoleSurvivorTest` expected a `vouch` to swap the sides, and now expect the fence to last until `server adopt`.

## Cost

If a member first meets a stray recovered server while its own directory is silent, its whole side is fenced until an operator adopts or removes that server. A server that has yet to hear of the fence can still answer for the old side for a moment.
