# A board waited for a lane that no longer existed

## How it showed

An independent test of recorded runs killed three servers, and one came back empty with fewer lanes. The boards of its missing lane refused edits, and no server became ready, although two members had every edit.

## Cause

When no majority is proven, a board of three needs a report from its whole roster. An empty member's report shows that its disk is the bad one. A missing lane never sent one, so it looked like a dead server.

## Options

| Option | Result |
| --- | --- |
| Start the lanes that the directory lists | It needs a directory, which may be waiting too, and a smaller machine may lack the memory. Not built. |
| Let the directory's record stand for the report | A mirror can be out of date, and the lane may have returned and confirmed edits since (`HOST_IS_ASKED_ONCE`). |
| Let heirs take up their proofs beside a missing lane | Safe, but it does not help after a loss of power. Not built. |
| **Ask the host, and ask it again in the recheck** | Chosen. `view-change.pml` holds with `MISSING_LANES`. |

## Fix

A replica whose roster lacks only silent lanes asks their hosts (`LaneInquiry`). A lane counts as an empty member if one process of its host has said that it lacks it, both before the recheck began and afterwards. It promises nothing, which is no worse than a member that is wiped just after its report.

## Cost

One question a second for each pair of lanes while a board waits, and none otherwise. It needs format 12, and takes the last number that the links have for a protocol.

## Tests

Three cases of `ConnectedMajorityTest`. The simulated operator now restarts such a server with its former lanes only in format 11, and half of the random wipes that shrink a server now crash all the others too (`LaneFaults`).
