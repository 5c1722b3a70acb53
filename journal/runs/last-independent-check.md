# The last independent check, with the additions to the API

**No confirmed edit was lost, and no state was wrong.** Two wrong answers were found and fixed. The tester wrote none of the product.
The machine had 32 cores and a load of 100 to 250, so **this check says nothing about times,** and six of the eleven runs of the torture failed on limits of time.

## What had no recorded check

The torture knew nothing of the past, diffs, reverts, labels, undeletion, the feed, listing, search, the policy or eras. They are now promises P131 to P144 of [its list](../../testing/torture/promises.md).
The episode `additions` uses them while six servers are paused, killed, cut off and wiped, and zones flap during stand-ins. `lose edits` goes on from a lost `seq`.

**A server that was cut off gave listings that lacked a new board,** for as long as the partition lasted. The feed and the search asked whether the directory had vouched for the names, and the listing did not.
It is now refused, as the feed's empty page is. So no listing is to be had while the directory is down or recovers from a loss. A new field would have kept it, but a client that follows the contract would not look at one.

## The runs

| Build | Episodes, and seed | Confirmed edits | Result |
| --- | --- | --- | --- |
| `3c4678c0` | The first 21 of a round, 47101 | 382,238 | Failed ANSWER_TIME, REFUSALS_END, CALM_DRAIN and NO_DIRECTORY. |
| `3c4678c0` | `--harsh`, 47102 | 58,199 | Failed RECOVERY and COMPLETE. |
| `3c4678c0` | Partitions, 31007 | 20,467 | Failed RECOVERY, REFUSAL_TIME and REFUSALS_END. |
| `3c4678c0` | `additions`, 47201 | 24,091 of its own | Failed LISTING, by the bug above, and RECOVERY. |
| `768d0eb2` | `lose edits`, 47103, and `additions`, 47202 | | Both passed. |
| `ac4102a8` | The next 11, 47104 | 42,255 | Failed RECOVERY, ANSWER_TIME and REFUSALS_END. |
| `ac4102a8` | The last 9, 47105 | 54,744 | Passed. |
| `ac4102a8` | `small heaps`, 47102 again | | Passed. |
| `f21a8e63` | `additions`, 47203 | | Passed. |
| `f21a8e63` | Partitions, 31007 | 53,008 | Failed REFUSAL_TIME. |

We blame the misses of time on the load, for these reasons. None of them proves that no bug hides behind it.

- In the run of 47101 the recorder itself stood still for 580 s of 1,004. The server that missed NO_DIRECTORY took 39 s to log its first line, and one in the run of 47201 took 52 s.
- Each miss of RECOVERY was a wait of over 60 s for servers that had just started. The wiped server of 47104 caught up steadily, and was at work after 75 s. The wiped one of `small heaps` had 5 of its 18 boards after a minute, and all within 46 s in the later run.
- COMPLETE missed a loss on the board of four, as [once before](a-strangers-tests-of-the-additions.md#faults-under-load). Its three other servers logged that they had stood still or could not read their input, and formed no view in the 3 s that they had.
- CALM_DRAIN has the weakest evidence: three edits failed within 2 s, in a drain of 5 s during which the recorder stood still for 0.8 s.

`release/upgrade-test` passed from `7e778559` to `768d0eb2`, with 649,385 edits and both ways back. `OldDiskFormatTest`, `OldLossesTest` and `GoldenBytesTest` passed on `b9de8e36`, and so opened the data of all five releases.

## The late refusal of seed 31007

An earlier run had broken REFUSAL_TIME once in 7,089 edits. Its record is gone, and we suspected [rations](../decisions/rations.md). They can delay a refusal, which a random seed showed and `54d31341` has fixed. But that is not what we could reproduce.

Seed 31007 failed in its first partition both before that fix and after it, on 7 of 10,694 edits. Each had a `timeoutMs` of 109 to 247, and got the gateway's `unknown` at that time, because its lane had taken it and not yet answered. The same servers were refusing other edits by then, in up to 1.2 s.
So they had noticed the cut, and lacked processor time. The answer is true, since the gateway cannot know what a lane has done with an edit. The check is unchanged, and the case is in the known issues.

## The last copy of a history

[Parked histories](../decisions/parked-histories.md) held in five tries of five, on six servers with two lanes, at `ac4102a8`. One member of three boards was dead or paused, and was removed or replaced. The others then lost all their history files, so that first edits were 410. One board was deleted.
The member returned under load, amid six faults: kills of it, of another member or of all, cuts, pauses, a wipe, or an undrain with a resize. It was wiped as soon as `status` or `ok-to-stop` allowed. Every edit was then in the history at its `seq`, and sampled past states had their hashes.

## A reading of the last changes

A reader who wrote none of them went through the changes to view changes, retransmission, disk room, kept copies, recovery, stand-ins and parked histories between `3c4678c0` and `0b868f37`. No mixed cluster was run.

- **A server was cleared for wiping with a board's last history.** It was no keeper, and took a board that its excerpt lacked for one that is gone. `FormerMemberHistoryTest.aServerWithOnlyAnExcerptIsNotClearedBeforeItHasHeardOfTheBoard` failed on four seeds of four before the fix. Such a server now stays uncleared if a recovered directory has forgotten the board for good.
- **`AwaitServers` replaces the whole list,** so one that was made just before an `AwaitStrangers` drops the stranger. `866714a6` closed only the opposite race. This is older than these changes, was not reproduced, and is in the known issues.
- **Format 12 replays as before.** The new choice of stand-ins needs absences, which only format 13 sends, and the new rule for `AwaitServers` is behind the gate.
- **Until an upgrade is finalized,** every neighbour seems idle and unharmed, so 12% of stolen time is enough to shed. About a quarter of the servers can do so at once. We did not measure the cost.
- **`AllClearTest.aServerThatReturnsEmptyAfterARepair…` failed on seeds 1 and 3** before `0b868f37`, with two whole copies. The returned server did have the third. Its mirror did not list it on the roster yet, so the test's read did not reach its replica. Another change of timing can bring that false alarm back.
- **`FormerMemberHistoryTest.aGapThatItCannotFill…` was wrong on seed 3.** It crashed the former member while the others were asking it for the rest, and expected the gap in the next `status`, which rightly listed them as copying. It now gives them 20 more polls, and also requires the gap's first `seq`.
- `53d181ad` lets a random run wait up to ten more times 2 s for parked histories to go, but only while rosters change. A history that stays is still found.

## The check again, after the last fixes

`additions` broke FEED on `f5de4b96`, with seed 48001. Two servers that were cut off gave empty pages that neither had a new board nor called it unavailable. No consumer would have missed an event, but an empty page promises that there is none.
The feed had excused a keeper that could not ask the directory, as soon as any board was unavailable. It now refuses, like the listing, and `FeedTest` has the case. With that fix, in `baa0bf30`, the same command passed, and so did `additions` with seed 48003.

A whole round of 43 episodes on `f5de4b96`, with seed 48002, had 985,495 confirmations and **failed**. No edit was lost, and no state was wrong. The machine's load was about 130, and the recorder was late for 155 s of 1,389.

- FEED broke once, by the bug above.
- **ROSTERS broke on four pinned boards, and this is not fixed.** A drain had given them s6 in place of the pinned s2. Then s6 was cut off for 23 s, and s1 was paused as it returned. They ended with s2 and s6, and without the pinned s1. By our reading, s2 had been added in place of s6, that move was cancelled, and `RosterBuilder.trim` dropped the member that was down without regard to pins. We did not reproduce it.
- STATUS broke once. A server refused it as `catching_up`, since it was still reading its log 6 s after its start.
- REFUSAL_TIME was missed by one edit, which got `unknown` after 123 ms. CALM_DRAIN was missed 12 times; the four that the report shows were moves that were aborted after 2 s. Neither was traced.

## Leads, and what was left out

- A server that only lacks processor time asks for rations too, in one case after 6 datagrams in 340 ms. Fewer datagrams cannot help it, and may lengthen its recovery. We did not measure that.
- No recorded check covers tables, diffs of several steps, the filters `since`, `until` and `subject`, a revoked token's sockets, `maxBytes`, expiry, or the feed across a restore. Only tests do.
