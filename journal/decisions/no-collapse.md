# Why a saturated fleet collapsed after a pause

**Decision:** Heartbeats say how busy their sender is. A saturated server sheds work only if the others have time for it, and is given no tokens. The return of a server gets a share of the survivors' time. **Status:** still holds.

## The problem

Three one-core servers had 3,000 boards, and a busy loop took part of each core. After a pause of 3 s, goodput fell from 12,000 edits a second to between 200 and 1,400, and stayed low for 20 s.

The servers' metrics showed a chain:

1. The two survivors were saturated, so the returning server's catch-ups took 300 ms each. It ran two at a time, and the survivors took two low-priority steps in a turn. It rejoined five boards a second, and stayed slow.
2. Its peers found one survivor behind. That one declared itself slow, and passed 2,500 tokens to the other.
3. The last server now ordered everything, and got the edits that the other two forwarded. It was found behind too. The tokens then went round, up to 12,000 passes in 30 s, and each pass stops its board for a round trip.

Being slow was meant for one sick server among healthy ones. Nothing told that from a busy fleet. We had suspected the compiler, which took only a seventh of the protocol thread's time, and the refusals, which are cheap.

## The changes, each by itself

RESULTS

## The estimate for operators

`status` and `ok-to-stop` add 60% of a lost server's busy time to the others of its cell. The rest is a follower's work, which they already do. Servers that were 35% busy were 26 to 52% busy during a pause, against an estimate of 46%.
At 85, 98 and 30% the estimate was 90%, and they were saturated. Those two runs are all the calibration there is. The estimate never changes the answer of `ok-to-stop`, since an operator may have to stop a server anyway.
