# A board without a spare member takes a stand-in at once

**Decision:** about 16 s after a failure, each board that has no member to spare replaces one dead member, even in an outage. The directory remembers the former roster, and returns to it without a command. The stand-in copies no history, and the absent server keeps its own.

A stand-in [now copies the history](who-has-the-history.md) in the background. The rest of this entry stands.

## The problem

Nine servers held 225 boards of three and five replicas. A zone was lost, and nothing was repaired, because a repair stopped whenever over a quarter of the servers were down. A power cut of 2 s on one more server then left 103 boards waiting for `vouch`. We measured that twice, with the same count.

The server that lost power cannot safely count. Let A run, B restart and C be dead. B and C may have confirmed edits while A was cut off, and B's disk may be older than those. Neither A nor B can tell.

## The options

| Option | Result |
| --- | --- |
| A witness that records views, as Kafka's controller does in KIP-966 | Not built. It needs a new quorum rule, and boards would still stop while B is down. |
| Repair everything in an outage too | Not built. It copies a third of all history onto the survivors, where it would push older edits out of their share of the disk, and it takes hours. |
| A trial of 12 lines: replace one member of each board without a spare, at once | No board waited. But the returning zone erased its history, every stand-in copied all of it, the spread over zones came back only by load balancing, and a later `remove` never ended. |
| The same swap, with the former roster kept in the directory's entry | Chosen. |

The groups' protocol did not change. A stand-in and the return from it are four ordinary changes of the roster.

## The rules, and why

- **The entry keeps a list of regulars, and not pairs of a stand-in and its absentee.** Stand-ins fail, are drained, and are redirected for lack of memory. With one list, none of that needs a rule of its own: whoever is on the roster and not on the list is a stand-in.
- **An absentee loses its place exactly when it would have been replaced before:** at `drain` or `remove`, or after `--replace-after` if there is no outage. The first design had stand-ins copy the history after `--replace-after` in any case. That was dropped, since in an outage it could cost the survivors their own oldest edits.
- **A stand-in does copy the history once a majority no longer has it,** or when a live member must leave. Without that, the group would never let the next member go.
- **An absentee counts as a silent peer** when the others look for missing edits. They would otherwise call edits lost that its disk has.
- **The returning server erases its replica, as any former member does, but parks its history.** Keeping the replica would have changed the rule that a member which was left out starts again empty. A parked history needs no new record: it looks like one whose replica is about to take a snapshot.
- **A clean stop gets two minutes.** Such a server usually returns, and a board that meets a power cut meanwhile then goes on by itself. A rolling reboot changes no roster.
- **A server takes its places back after 5 s, and then at most every 30, 60 and 120 s.** A longer wait would have been calmer. But until then many boards have two members in one zone, and would not outlive the loss of that zone.

## What it costs

A board is worse off in two ways. Between the two steps of a swap its roster has four servers and needs all three that run, for a fraction of a second. And if the lost zone returns just as a second one is lost, about half of the boards that took a stand-in have their majority in that second zone, and wait for it.

If a majority of a board is lost for good while a stand-in has no history, the absentee's may be the last. It keeps its place through `accept-loss`, but its history then goes into a kept copy. Otherwise it [keeps its place for as long as it may have the last history](../runs/independent-tests-of-stand-ins.md#in-the-simulator).

## Results

Nine servers, 225 boards and the load generator shared three cores of a busy machine, so only the counts and the seconds mean anything. These are single runs.

| | before | with stand-ins |
| --- | --- | --- |
| Every board can spare a member after a zone's loss | never | after 27 s, and 26 s in another run |
| Boards that wait for an operator after the power cut | 103 | 0 |
| Longest wait of an edit at the power cut | 30 s, until `vouch` | 0.25 s |
| Longest wait while the zone is lost | 0.46 s | 2.7 s, while the three cores made the stand-ins |
| `remove` of the zone, until full strength | 9 s | 8 s |

With `./tessera simulate fleet --servers 99 --stand-ins`, 1,910 stand-ins were in place 18.3 s after the zone was lost, of which 16 s pass before the first is chosen. With 201 servers, 3,871 took 20.0 s. No larger fleet was run. Work takes no time in that simulation, and the load had stopped.

In a model of the directory alone, 800 servers with 20,000 boards took over 15,000 stand-ins and gave them back. With the making of the boards, that took 6 s of one core (`StandInPlannerTest`).

## What went wrong on the way

A parked history was first reviewed only when its board's entry changed or went. Seed 5000001588 left one behind: a lane's new excerpt had dropped the entry, and the board's deletion then arrived without one. All parked histories are now reviewed after each change of the directory.

Load balancing at first counted a returning server as empty, and filled it with other boards in the 5 s before it got its own back. Those boards then moved again. A rolling reboot of six servers changed one roster 14 times in four minutes. Balancing now counts each server's regular places.

The first run of the torture's `zone flaps` left one board with a stand-in for good. Its stand-in was reported down for a moment, so the directory cancelled the swap and forgot the regulars, just as the group added that server. The roster was then trimmed like any other. We had seen this race, and had judged it too rare to handle. A roster that is one too large beside a missing member now gets its regulars back. A second run passed, and a unit test has the race.

A scenario that deleted the history's files on both regulars, one after the other, failed to lose anything. The stand-in had copied them in between, as it should.

## A stand-in with the token kept the dead member for 13 s

A sequencer lets a leaver go at once only if that is *gone*, as long as any member still lacks history. Each server judges that by its own failure detector, after 15 s of silence. A stand-in begins to miss the dead member only when it arrives, and always lacks history. So if it got the token, the roster stayed at four, and needed all three that ran.

A sequencer that lacks history itself now does not wait for a suspected leaver that it has never heard. A majority of the next roster must still have the whole history (`StandInTest.aStandInThatGetsTheTokenDropsTheDeadMemberAtOnce`).
