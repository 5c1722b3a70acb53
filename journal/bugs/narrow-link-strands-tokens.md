# A narrow link held a sequencer's boards for the whole fault

## How it showed

An independent test under stress cut what one of six servers sends to 100 kbit/s. By its own account the server had passed on its eight tokens within 5 s. Its peers learned that 5 to over 36 s into the fault, and those boards had no sequencer meanwhile.
On nine separate machines, the busiest board had waited for 13 s and for 31 s. The simulator's scene `narrow` missed it, because it narrowed the seventh board's sequencer.

## Cause

A token is passed by an entry in the log, which travels behind everything that the sequencer has ordered. Heartbeats bypass that queue, so the followers saw no reason for a view change.

A narrow uplink was worse. Only a neighbour whose own data is late complains, and the narrow server's acks are small enough to pass. So it might never be found slow.

## Fix

A server finds out within about half a second that its own link is the cause, and says so in its heartbeats. Each group that can do without it then treats it as suspected. [The decision](../decisions/a-narrow-link.md) has the measurements and the costs.

A full Java session also chose that server again for a resend, since a server that had just refused something ranked no higher than a shunned one. Those edits then waited for up to 7 s. A shunned server now comes last.

## Test

`NarrowLinkTest` narrows each direction under load, with the real client. `SlowServerTest.aBoardThatNeedsItKeepsItAndChangesNoView` checks the exception, and `SickServerTest.aServerWhoseLinkIsNarrowShedsItsWorkHoweverBusyTheOthersAre` a saturated fleet.
