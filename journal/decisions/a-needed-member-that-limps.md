# A board that needs a late member waits for it, and does nothing else

**Decision:** No view is proposed that needs a member which says that it reaches no majority. A view change outlasts the suspicion of a member that it cannot do without. Additions and evictions that need a late member go one at a time for each sequencer. **Status:** holds in the simulator.

## The problem

With a zone lost, boards that needed a limping server [waited up to 60 s among 800 servers](../runs/eight-hundred-servers-under-faults.md). That server was suspected 870 times in two minutes.

A server that is merely slow did not show this in the simulator. Even one that was 13 times slower cost under a second while the stand-ins came. It took a slow server that also stands still, as one does beside a compiler or under a hypervisor. A trace of each replica's phases then showed three loops:

1. The sequencer suspects the limping follower, and says that it has no majority. The follower wakes, reads that, and proposes a view for every board. That work keeps it late, so the sequencer abandons each proposal. When one succeeds at last, the limping server has the token and must pass it back. The old view would have gone on by itself.
2. Each suspicion aborted the roster changes that were under way. They were followed by a plain view change, and only then by the roster change again.
3. The additions were spread over 8 s by the clock. All that fell due during a suspicion began together, just as the server was found alive again.

## The changes, each by itself

The runs are `simulate starved --scene heal --servers 13 --pipelined --load 0.9 --fault-seconds 36 --seconds 0 --stall-millis 300 --stolen 0,0,0,0,0,0,0,0,0,0,0,0,25`. The last server loses a quarter of its time, in stalls that reach about 3 s. The cells are single runs, and give the longest wait, and how many edits waited over 2 s.

| each row adds a change | `--slowest-cost 5` | the same, `--seed 2` | `--slowest-cost 8` |
| --- | --- | --- | --- |
| before | 8.6 s; 1,797 | 15.3 s; 3,100 | 18.2 s; 7,694 |
| no proposal that needs an isolated member (`ElectionPolicy`) | 4.0 s; 381 | | at least 12.2 s; 3,298 |
| a change outlasts suspicions for 4 s (`Patience`), and a slow server proposes last | | 14.1 s; 2,050 | 8.6 s; 2,078 |
| one addition at a time (`BurstLimiter`), and no spreading by the clock | | 7.7 s; 1,457 | 8.0 s; 1,131 |
| and then a rest of eight times its duration, which was chosen | | 9.6 s; 1,834 | 8.1 s; 1,133 |

Much of what is left is the stall itself, and the backlog that the slow server then has to log. No protocol can shorten that while the board needs the server.

## What went wrong

We first made every member wait 2 s before it counted on an isolated one. But with five members, a sound server may be the only one that reaches a majority, and two cases of `PartitionTest` then took 3 s. So in a majority of three or more, only a server that has itself been late waits. In a majority of two, the isolated member certainly suspects the proposer.

The first limiter rested for half of a change's duration. A dozen sequencers then sent a steadily slow server all of its changes in 3 s, and `CollapseTest.standInsForALostZoneDoNotSinkALimpingServer` failed with a wait of 1.2 s. The longer rest gives 0.74 s there. **The clock's spreading gave 0.38 s,** probably because the sequencers' first changes did not begin together.

A view that removes a live member leaves it out, unless another member says that it is slow. We tried keeping the leaver whenever another member had yet to report. That costs a third view change more often, and we had no scene in which it gained anything, so it was dropped.

We also considered a longer spread, of 30 s. The directory lets only 32 boards arrive at a server at once, so a server with thousands of boards would have taken many minutes. Taking turns goes as fast as the late member answers.

## What it costs

A server that has lately been late, and is the only one to reach a majority of five or more, leads up to 5 s later. So does any such server if the links break in the first 4 s of a view change.

The tests are in `LimpingMemberTest`.

## It is no longer suspected while it is in contact

Each suspicion of a needed member still stalled its boards. They sent it two statuses each, refused their clients, and answered their open edits with `unknown`. After a long stall it also read the old heartbeats in its socket, which said that nobody heard it, and suspected all of its neighbours in turn.

A group now overrules such a suspicion (`GroupPeers.review`), if its other members have been out of contact for over a second and it has a bare majority left. The member counts as alive until 1.6 s after it last said that it hears us, so a minority still refuses within 2 s. A fresh partition excuses nobody.
The failure detector still suspects it, so the count of suspicions stays, and forwarded requests still go to another member.

The runs are `simulate starved --scene heal --servers 10 --pipelined --load 0.9 --fault-seconds 14 --seconds 0`, on one seed, with the last server slowed. The cells give the longest wait, the edits that waited over 2 s, and the resends.

| times slower; share withheld; mean stall | before | after |
| --- | --- | --- |
| 8; 25%; 150 ms | 4.7 s; 1,367; 4,196 | 3.7 s; 719; 1,235 |
| 6; 35%; 250 ms | 3.7 s; 166; 5,580 | **4.0 s; 733;** 2,585 |
| 4; 50%; 300 ms | 6.0 s; 2,264; 8,190 | 5.8 s; 1,501; 4,962 |
| 11; 15%; 100 ms | 13.3 s; 5,519; 11,488 | **13.7 s; 5,978;** 7,521 |

**The resends fall by a third to two thirds, but the longest wait hardly changes.** We had expected more. These boards already changed no views for their suspicions, and what they wait for is the member's processor. In the last row it is full throughout, although the backlog at the end fell from 4,046 edits to 915.
Only a stand-in, or less work on that server, can shorten those waits. A stall of over 1.6 s still ends in refusals, because it cannot be told from a partition.

It costs a server that is cut off from a bare majority up to 1.4 s more before it refuses. The edits that it takes meanwhile end as `unknown`.

## Returns and a loss of power

These were studied with the same trace, and nothing in the groups was changed for them.

- **A zone's return** cost no wait over 0.6 s among 18 servers, and 0.9 s when some of them lost up to 45% of their time. A single cold server's return cost 0.42 s at most, on three seeds. The waits on real machines had [another cause](../bugs/idle-connection-after-an-outage.md), in the client.
- **A return takes about 1.6 times as many view changes as the stand-ins did.** On a busy fleet, about half of the removals keep the stand-in in the view, and a third change then drops it. Boards of five or more also take their other absent members back.
- **After a loss of power,** 30 servers that were 70% busy had installed nine in ten of their views within 20 s. They then took 50 s more for the backlog, most of it on the busiest boards, whose servers were full. We found no loop there, only a lack of spare capacity. That run was too small to show the thousands of late replicas that 800 servers had.
