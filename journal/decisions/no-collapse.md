# Why a saturated fleet collapsed after a pause

**Decision:** Heartbeats say how busy their sender is. A saturated server sheds work only if the others have time for it, and is given no tokens. **Status:** the target is missed. One cause is found and mostly cured, but goodput still falls well below the survivors' capacity.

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

**What is left.** A turn of 375 ms counts as a pause, which still makes a server shed all its work. That is the likely cause of the shedding in the second series, but its logs were not kept.
Forwarded edits also bypass admission, so that thousands are in flight and many time out. A thousand view changes took 40% of a survivor's time for 4 s.
`kill-at-peak` and `pause-at-peak` were run at 100,000 edits a second, but say nothing, because edits waited 5 s before the fault and the generator fell far behind.

A lane was first called saturated at 80%, with time to spare up to 90%, as in the table. In a simulated surge, half of the servers then still became slow, since a thread that shares its core never looks fully busy. At 70%, a tenth or a fifth did.

## The estimate for operators

`status` and `ok-to-stop` add 60% of a lost server's busy time to the others of its cell. The rest is a follower's work, which they already do. Servers that were 35% busy were 26 to 52% busy during a pause, against an estimate of 46%.
At 85, 98 and 30% the estimate was 90%, and they were saturated. Those two runs are all the calibration there is. The estimate never changes the answer of `ok-to-stop`, since an operator may have to stop a server anyway.
