# Why a saturated fleet collapsed after a pause

**Decision:** Heartbeats say how busy their sender is. A saturated server sheds work only if the others have time for it, and is given no tokens. A server that is only recovering sheds nothing. **Status:** goodput now holds, but the longest wait still [misses its target](#the-second-attempt) of 800 ms.

## The problem

Three one-core servers had 3,000 boards, and a busy loop took part of each core. After a pause of 3 s, goodput fell from 12,000 edits a second to between 200 and 1,400, and stayed low for 20 s.

The servers' metrics showed a chain:

1. The two survivors were saturated, so the returning server's catch-ups took 300 ms each. It ran two at a time, and the survivors took two low-priority steps in a turn. It rejoined five boards a second, and stayed slow.
2. Its peers found one survivor behind. That one declared itself slow, and passed 2,500 tokens to the other.
3. The last server now ordered everything, and got the edits that the other two forwarded. It was found behind too. The tokens then went round, up to 12,000 passes in 30 s, and each pass stops its board for a round trip.

Being slow was meant for one sick server among healthy ones. Nothing told that from a busy fleet. In one profile the compiler took a seventh of the protocol thread's time.

## The changes, each by itself

These are the worst three seconds after the pause, in edits a second, with one run for each cell. Six such clusters ran side by side on a 32-core machine, whose host withheld up to one core. The servers were saturated before the pause at the higher rates.

| offered | 12,000 | 13,500 | 15,000 | did a survivor shed its work? |
| --- | --- | --- | --- | --- |
| no change | 3,400 | 200 | 700 | in two runs |
| shed only if the others have time | 2,700 | 4,400 | 1,900 | never |
| more catch-ups while answers are late | 600 | 600 | 1,200 | always |
| no tokens for a saturated server, and quicker returns from one | 800 | 1,100 | 700 | always |
| all three | 7,900 | 3,900 | 400 | briefly, in one run |

Only the first change helps by itself. The backlog shrank only with all three, at 12,000.

A second series, at 12,000, was worse. Its host withheld 1.6 cores, and the servers were overloaded before the pause. Survivors shed their work in three of the four runs without the last of these further changes, and goodput fell to between 300 and 600:

| further change | result | fate |
| --- | --- | --- |
| Reminders of moves wait while turns are long. | Their share of the profile fell from 16% to 6%. No gain in goodput could be told. | kept |
| Low-priority steps get an eighth of a long turn. | The one run without it had no shedding. | in [a patch](../experiments/patches/rations-and-time-share.diff) |
| A returning server with time to spare stops being slow. | It was slow for 5 s instead of 28 s. Goodput fell to 1,100. | in [a rough patch](../experiments/patches/needed-server-is-not-slow.diff) |

**What was left then.** A turn of 375 ms counts as a pause, which still makes a server shed all its work. That is the likely cause of the shedding in the second series, but its logs were not kept.
Forwarded edits also bypass admission, so that thousands are in flight and many time out. A thousand view changes took 40% of a survivor's time for 4 s.
`kill-at-peak` and `pause-at-peak` were run at 100,000 edits a second, but say nothing, because edits waited 5 s before the fault and the generator fell far behind.

A lane was first called saturated at 80%, with time to spare up to 90%, as in the table. In a simulated surge, half of the servers then still became slow, since a thread that shares its core never looks fully busy. At 70%, a tenth or a fifth did.

## The second attempt

A table of each server's metrics in each second showed three more causes. Three one-core servers had 3,000 boards and 12,000 edits a second, on a busy machine.

1. **A returning server idled.** It was a quarter busy, and rejoined 45 boards a second, because catch-ups were held to 100 a second. It stayed slow for 14 s after a pause of 3 s. Without that limit it took 6 s, at 9,000 edits a second. The number of catch-ups at a time already adapts, so the limit was removed.
2. **A recovering server shed its work.** When a second server paused meanwhile, the first passed every token that it won to the third, and edits waited 5.3 s. Only a second pause within a minute now makes a server shed, and only if the others have time. With this change and the first, that wait was 0.9 s, again at 9,000. They were not measured apart.
3. **The tokens never came back.** A server without tokens had little load, so the busiest board was most of it, and it counted as reserved for that board. The server that had all the tokens did not. One server thus ordered 14,000 entries a second for good, and two ordered none. Only a lightly loaded server now relieves a reserved one, and the load was even again 12 s after the pause.

In a simulated surge, servers still shed their work in a full fleet. A server's busy time now includes its processors', it takes a lag for a bad link only below 55%, and most neighbours must have time, or for a busy board its other members. With only the first two of those and the last, four of twelve servers shed their work on seed 6. With all, none did on seeds 4, 6 and 9.

These runs alternated between `a448dde6` and `0dd375a2` or a little later, on a 32-core machine. Other changes lie between the two. Three clusters of three servers ran side by side, each with 3,000 boards, the Java client, and a warm-up of 42 s. One server paused for 3 s, and 18 s later another was killed. The cells are the longest waits in seconds.

| | core-seconds that the host withheld | two cores, 9,000/s: pause; kill | one core, 14,000/s: pause; kill | one core, 21,000/s: pause |
| --- | ---: | --- | --- | --- |
| old | 11 | 0.91; 0.91 | 2.3; 9.1 | overloaded before it |
| old | 61 | 0.88; 0.93 | 13.7; 19.6 | the same |
| old | 107 | 1.68; 1.11 | overloaded before it | the same |
| new | 1 | 0.83; 0.45 | 1.5; 1.3 | 9.3, and clear after 17 s |
| new | 10 | 0.65; 0.65 | 1.6; 4.1 | 32, and not clear after 36 s |
| new | 92 | 1.08; 0.85 | 9.3; 14.1 | overloaded before it |

A one-core cluster carries about 21,000 edits a second, so 14,000 is two thirds of that. The kill's worst seconds there confirmed 2,000 to 4,000 edits with the old code on the calm host, and 6,000 or 10,000 with the new. At 21,000 the new code confirmed 15,000 or more in all but two seconds of each calm run. On a host that withheld much, the kill still left 1,000 to 5,000 for four seconds.

**What is left.**

- The first second after a failure needs a view change for each board that is edited in it, over 1,000 here, while the compiler takes a fifth of the core. A profile of that second had no method above 1%, apart from the interpreter and the stubs of virtual calls. The longest waits are moves, which may need two view changes in turn.
- Beside two full survivors, a returning server rejoins as few as five boards a second, stays slow, and forwards its clients' edits while a fifth of its core is idle. The survivors take only two low-priority steps in a turn. The share of time in [the patch](../experiments/patches/rations-and-time-share.diff) addresses that, and is the next thing to measure.
- A new view could keep the suspected sequencer as a silent member, as it does a follower. A return would then need a flush, and no second view change. That was not built.
- `kill-at-peak` and `pause-at-peak` were not run again.

## The estimate for operators

`status` and `ok-to-stop` add 60% of a lost server's busy time to the others of its cell. The rest is a follower's work, which they already do. Servers that were 35% busy were 26 to 52% busy during a pause, against an estimate of 46%.
At 85, 98 and 30% the estimate was 90%, and they were saturated. Those two runs are all the calibration there is. The estimate never changes the answer of `ok-to-stop`, since an operator may have to stop a server anyway.
