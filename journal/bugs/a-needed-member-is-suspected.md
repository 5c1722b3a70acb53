# A board refused edits whenever the member that it needed was late

## How it showed

Among 800 servers with a zone lost, [one server was suspected 870 times in two minutes](../runs/eight-hundred-servers-under-faults.md#why-boards-waited), and had the most boards without a majority.

## Cause

The failure detector judges a server for all of its groups at once. A group that had only a bare majority left stalled at each suspicion, although no view could have replaced that member.

## Fix

Such a group counts the member as alive for as long as it is in contact. [The decision](../decisions/a-needed-member-that-limps.md#it-is-no-longer-suspected-while-it-is-in-contact) has the figures. It removes most refusals, but not the wait for a member whose processor is full.

## Test

`LimpingMemberTest.itsBoardRefusesNothingWhileItStandsStillForASecond`. The two tests after it check that a real cut is still refused in time.
