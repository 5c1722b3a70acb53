# The deterministic simulator

**Decision:** The simulator runs whole production servers on a simulated network, disk and clock, so that any failure
replays from its seed. It checks every promise after every event, and aims faults at the protocol's vulnerable moments.
**Commit:** `7f39d11`. **Status:** still holds. [witnesses](witnesses.md) replaced the fixes here for replicas whose
states differ.

**The problem.** The promises must hold through failures that last microseconds and that combine in ways which no list
of hand-written scenarios covers. A failing run must be reproducible, and 100,000 runs must be affordable.

**Whole servers.** Simulating the group layer alone, on perfect links, would be faster. But the first
bugs were expected where layers meet, so a simulated server is the production `Node`, encryption and
log format included, and only sockets, files and time are replaced. Sealing and opening datagrams
turned out to be about 6% of a run.

**A witness instead of a search.** Deciding linearizability from the clients' record alone is a
search, and edits whose answer was lost leave holes in it. Here the first replica to apply each `seq`
names the edit, and the checkers verify that order: it is lawful under a naive model of the berth
plan, the same on every replica, and in keeping with every answer and its time. That is linear, and
runs at every step, so a trace ends at the event that broke the promise. Each edit carries a tag in
its operations, by which it is known in a message or on a disk without any of the core's decoders.
The tag also checks promise 1 directly: no edit is applied before a majority of disks have synced its
bytes. A missing sync is thus caught at the first edit, with no need of a well-timed crash.

**Aim.** Each seed draws a few kinds of fault and leaves out the rest. Some lie in wait for a cue,
such as a sync between views or a coordinator finding its quorum. One is a plot: two majorities in
turn that share a single server, which in between restarts, goes back to an old disk or is wiped.
We did not measure the planted bugs below without cues or plots, so how much they help is unknown.

**The disk assumption** is kept per group, the directory included, from what replicas are seen to
do. A flipped bit was first counted as an old disk. That was too kind: the rules tolerate one old
disk, so a replica that ignored known damage would have passed. Only a flip in the newest write, which
no recovery can tell from a torn tail, counts as old now. Any other counts as lost.

**Speed.** The first version took about 490 ms a seed, and 70% of the profile was recovery reading
16 MiB segments of zeros at each restart. The ordinary settings are therefore simulated with 128 KiB
segments. With that, and a faster skip over zeros, 20,000 seeds took 128 s on 11 threads of a busy
machine (JDK 25): 70 ms a seed, for 5 simulated seconds.

## What the first runs found

None was a wrong answer. Of the first 1,000 seeds 30 failed, and after the first fix 24 of 20,000.

- A member that leapt ahead by a snapshot kept, for ever, copies of messages that the snapshot held.
- Members kept copies of messages that their sender had given up when *it* took a snapshot. We first
  blamed a former sequencer that never released its entries, and that fix changed nothing.
- One replica of three diverges while another lags. The two that disagree are both in doubt, so
  neither gives a snapshot, so the third never catches up to testify. A member in doubt then gave its
  log's tail however long that was. If the tail was no longer kept, the board still waited, until [witnesses](witnesses.md).

Three were the simulator's own mistakes. A client with a 1 ms timeout retried a read from disk for
ever. A minority was blamed for `unknown` when that timeout ended first. And divergence was expected
to be found on an idle board, which sends nothing. Our first remedies were wider than they had to be,
and were narrowed later. A 1 ms attempt is now resent, with an ordinary timeout. `unknown` is excused
only if that time really ran out, on a server that had another replica to ask. And only a board that
was tampered with may need an edit to recover.

After these, seeds 1 to 20,000 passed (with every flip still counted as an old disk), and reached:

| path | times | share of seeds |
| --- | ---: | ---: |
| views installed | 878,829 | 100% |
| half-installed view adopted | 1,884 | 6.2% |
| suffix dropped | 4,269 | 14.4% |
| snapshot installed | 23,444 | 40.1% |
| quorum of a proven majority | 110,933 | 79.0% |
| quorum of an intact majority plus one | 60,916 | 54.5% |
| quorum of the whole roster | 25,531 | 32.2% |
| Recheck restarted | 257 | 1.0% |
| token passed | 15,513 | 33.4% |
| diverged replica rebuilt | 1,227 | 3.6% |

## A first trial of its teeth

One-line bugs, one at a time, with seeds from 1 on:

| bug | first failing seed | caught by |
| --- | ---: | --- |
| acknowledging before the sync | 1 | promise 1 |
| reading without a round | 1 | linearizability |
| serving before catching up | 1 | promise 6 |
| cutting at the nearest report | 1 | recovery |
| a majority of the view, not the roster | 7 | promise 1 |
| trusting a restarted disk | 16 | promise 2 |
| cutting by position, whatever the view | 388 | promise 2 |
| counting an empty disk | 444 | promise 2 |
| not logging a promise | none of 3,000 | |
| reporting before the promise is synced | none of 3,000 | |
| counting a damaged replica as intact | none of 6,000 | |
| skipping Recheck | none of 6,000 | |

The misses need several exact steps, as far as we can tell. A damaged replica that is trusted is no
worse than one old disk, so it takes five replicas and an old disk as well. Without Recheck a
coordinator still drops a reporter that it suspects,
so the whole story (a report, a wipe, a flush into an earlier view, a confirmed edit,
the other reports) must fit into the few hundred milliseconds before that. We thought that those would
need scenarios, but plots aimed at them catch the last three too
([planted-bugs.md](planted-bugs.md)).

## A wrong state that won the vote

A later seed tampered with one replica of three. A second saw the mismatch and stopped giving snapshots,
so the third, which lagged, got one from the first, a millisecond before the audit's call reached it. The
two then outvoted the only right copy. A replica's standing then said that it awaited an audit, and until
that was settled its peers gave the log's tail instead of a snapshot
(`OrderingTest.aStateThatAnotherMemberDoubtsIsNotCopiedToTheMemberThatMustJudgeIt`).

That narrowed the hole and did not close it: a wrong state that had not yet been compared with any other
could still be given away. [witnesses.md](witnesses.md) tells how it was closed, which made this rule needless.

## Seven seeds in 100,000, after slow servers and rescues

At `54f9038`, seven seeds failed, for four reasons. None lost an edit or gave a wrong answer.

- **A round that used up a live roster** (15728, 65912 and 94036; replayed with each round printed, all three
  take three slow members in turn, each while the rest are unjudged).
  Every member had just woken, and so was slow. A server that had not been judging them took each as it
  was first heard, and the same heartbeat's news that it was slow ended the attempt. A slow member now
  waits for the verdicts on the others
  (`SlowServerTest.aStrangerIsServedThoughItFirstHearsOfEachMemberThatItIsSlow`).
- **A directory that could not be told where it was** (71349). Its only survivor was a newcomer whose
  arrival it had not yet recorded, so every mirror, the survivor's too, led to the lost servers. The way to
  the directory now ends with its newcomers (`QuorumLossRecoveryTest.theDirectoryGoesOnFromANewcomerThatItHadNotYetRecorded`).
- **A lost seed that had never registered** (86457) was "no such server" to `accept-loss`
  (`QuorumLossRecoveryTest.aSeedThatIsLostBeforeItHasRegisteredCanBeGivenUp`).
- **A checker that blamed the wrong party** (30723, 99519). A server synced a view that changes the roster,
  acknowledged it, and was given an old disk, on which it rightly erased its replica. The checker took that
  for erasing the view. It now asks which came first after the view was last synced or read back: the bad
  disk or the erasure (`InstalledRostersTest`). That rule took whatever recovery reads for kept, and the
  next run's seed 60285 showed it wrong for flipped bits: recovery reads past the damage, and drops the rest.

## Excuses that never expired

`InstalledRosters` excused a server for the rest of the run once its disk had been bad, a disk stayed "damaged" through
wipes, and a decree excused its survivors for ever. Now a bad disk excuses only what was synced before it, damage ends
with its segment, an order justifies the decree of its own turn, and a decree excuses a view only if a survivor has
synced it and the decree's own view has not been delivered (`InstalledRostersTest`).

Two later false alarms were first mended too widely:

- **A leaver on an old disk** (6216) came back as a guest and was blamed for a view that it had lawfully erased before.
  The excuse held on a sound disk too. Now it needs a bad disk since that erasure (`InstalledRostersTest`).
- **A tag that the log had split** within a snapshot (7050) was not found. Looking for its rest anywhere in the next write
  let one stray digit pass ten edits for synced. Now only a frame that continues is joined, to the next (`SyncedTagsTest`).

## A read that was rightly refused

Seed 7029728 failed `LivenessCheck`, and the check was wrong. It demanded a default read of any board that had no hold once the
workload had stopped. But a move that was already under way made its hold 0.2 ms after the first probe, and its decider then had one paused
server and one full disk out of three. The voter was in doubt, as the contract requires. The check now excuses a read only if it is refused as
`in_doubt`, and the permanent faults have left the decider without a majority or cut it off from the voter (`LivenessCheckTest`).
It looks for that excuse only at its deadline, so no run that passed before has changed.
