# Fresh random seeds on the last code of format 13

These runs shared a busy machine, and stayed far short of the 100,000 seeds that we wanted. None lost an edit or gave a wrong answer.
A seed costs 0.6 s of one core once the JVM is warm, and the profile has no hot spot. So 100,000 take about 17 hours of one core.

| code | mixed seeds, from | rival seeds, from | failed |
| --- | --- | --- | --- |
| `3c4678c0`, most with the fix of the wiped server's id | 4,771 from 510000001 | | 2 |
| `34235b83`, before its last rebase | 2,702 from 510005001 | 946 from 10510000001 | 1 |
| `f21a8e63`, before its last rebase | 1,992 from 510010001 | 691 from 10510010001 | 1 |
| `866714a6` | 9,321 from 510020001 and 510200001 | 1,152 from 10510020001 | 1 |
| `f5de4b96` | 6,079 from 520000001 | | 0 |

## The seeds that failed

| seed | cause | what was done |
| --- | --- | --- |
| 430000796, from an earlier run | `adopt --set-aside` made kept copies of all replicas of a board that had no server on the adopting side. It had to be written off. | Such a board goes on from its later era (`ReturningServerTest`). |
| 510000903 | The directory's sole survivor lost its mirror before its era's view was known to be safe. It needed a `vouch`, which needs a mirror. | An empty mirror copies such a replica (`QuorumLossRecoveryTest`). |
| 510001932 | A [ration](../decisions/rations.md) delayed the verdicts, so a minority answered `unknown` two seconds after the cut. | New edits are refused after 1.75 s of a majority's silence, whatever the verdicts (`PartitionTest`). |
| 510006734 | The check took a kept copy that returned to an old disk for one that an adoption had made. | `AdoptionCheck` excuses a copy that the directory had recorded with that name and time. |
| 10510010106 | A kept copy was in doubt on its own server, while its earlier duplicates were proven redundant. Its server offered it to the first of those for ever, and a server that waited for it was never ready. | From the second round on it goes to further servers. Only the seed shows this: three attempts at a scenario did not reach that state. |
| 510023964 | The check found a parked history 0.4 s after the fleet had moved its board. | `Outages` begins its two seconds again after such a move. Nobody else has read that change. |

## Scenarios on other seeds

- A wiped server took the former cluster id from its mirror during an interrupted recovery, unless a board reached it first. It now takes its seeds' id if that descends from the mirror's (`LanesAfterALossTest`, seed 22).
- `DirectoryLossTest` failed on seeds 5 and 6, and we had blamed its set-up. It was right: a board lost its pins if a replica whose mirror lacked them offered it first. A replica that knows them now offers the board again.
- `EraIdsTest` started a restored fleet's clocks before the end of its source's. It no longer does.
- `UnderWayAtTheCutTest.aDeciderThatKnowsAVoteToBeSupersededAbortsTheMove` **still fails** on seeds 14, 15, 35, 36 and 37 of the first 40. On seed 14, the decider had evidently not heard of the loss within the 0.8 s that the set-up leaves it. Its mirror pauses for up to a second between attempts. We found no set-up that avoids this race.

## A removal that was undone

On a starved host, the torture's loss of the directory waited for `unlisted-servers` although its removal had been confirmed. Two changes could have brought the name back, and the record does not say which did.
One is a list of awaited servers that was made before the removal. From format 13 on, the directory rejects it (`RecoveryRulesTest`). The other is a repeated call whose answer was lost. A server now stops repeating that once its mirror shows the name, which has no test.
