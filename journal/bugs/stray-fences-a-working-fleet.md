# One stray server fenced a working fleet

## How it showed

An independent test of recoveries found it on real servers. A cut-off server's directory was recovered by mistake, and one member of the real directory started behind the same cut. At the heal the whole fleet was fenced, although it had worked throughout.

## Cause

[An earlier fix](fenced-side-takes-over.md) let any fenced member bind its directory, so that a fenced side could not take over when its directory came back. The member could not tell that from a directory which it had merely not reached.

## Fix

Each member measures for how long it has seen its directory work, and a pause ends that time (`DirectoryUptime`). A fenced member withdraws its fence if another's time began before that fence rose.
The other side still does not give way while a member is fenced by it, but no longer claims to work on that ground. The member's [peers wait](server-wakes-beside-a-fenced-one.md) instead.

## Test

`FenceTest.aStrayAndOneMemberDoNotFenceAWorkingFleet`, beside `theReturnOfAnotherMemberDoesNotMakeAFencedSideServe`.

## Cost

A member's fence is recorded up to a second later. Its peers refuse clients for a few seconds until it has withdrawn one.

## What is left

The member still binds its directory if it has restarted since it was fenced, or if no other member has run and worked for all of that time. Adopting or removing the stray lifts that fence.
