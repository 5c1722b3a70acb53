# Placing replicas on lanes

**Decision:** the directory keeps one record for each host, and rosters name lanes. A board stays on one lane number where it can. A live replica never moves straight to a sibling lane. Tokens are still balanced by entries, because two uses of busy time gained nothing.

## One record for each host

The first plan gave each lane its own record. Drains, down reports, cells, zones, keepers and pins would each have needed a rule for siblings, and a board that was created just after `init` would have seen only the lanes that had registered.
With one record that lists the incarnations of all lanes, none of those rules changed. A host with one lane has the same bytes as before.

Each lane was first to reach the keepers by itself. That failed when all keepers were lost, since only lane 0 follows them and knows which have failed. Now all lanes go through lane 0.

## Equal lane numbers

Freely placed, a lane of nine hosts with eight lanes could have 64 neighbours, each with its own heartbeats. Placement prefers the same lane number unless that lane is a sixteenth heavier than its lightest sibling. With 50 boards for each lane:

| Hosts and lanes | Replicas of a lane | Boards on mixed numbers | Neighbours of a lane: mean; most |
| --- | --- | --- | --- |
| 9 × 3 | 220 to 221 | 1 of 1,350 | 8.1; 10 |
| 9 × 8 | 220 to 222 | 5 of 3,600 | 8.4; 12 |
| 60 × 4 | 220 to 221 | 7 of 12,000 | 29.2; 35 |

The price is that a token cannot carry load from one lane number to another. A rough model of Zipf traffic put the busiest of 3 × 8 lanes at 1.55 times the mean with equal numbers, and at 1.51 with free placement.

## Moves between siblings

| Way | Result |
| --- | --- |
| Add the sibling first | One machine has two disks in a roster. Spin loses a confirmed entry (`SIBLINGS_TOGETHER`). |
| Swap the two in one change | The two majorities need not meet (`TWO_AT_ONCE`). |
| Remove first | A board of three has two members for a while, and then tolerates no failure and [no old disk](restart-beside-a-dead-server.md). |
| Go through another host | Two ordinary moves. Chosen. |

The last needed no mechanism, since the planner compares lanes. When six hosts grew from one lane to four, it copied 1,078 of 1,443 replicas, and left 58 to 64 on each lane. With three hosts and three replicas, a live replica stays where it is.

A lane that a wiped host no longer has must be replaced somehow. Removing it first looked free, since it holds no copy. But the roster of two is weaker against an old disk than an ordinary wipe is, so that is now the last resort, for pinned boards and clusters with no other host.
`roster-change.pml` holds with the disks of both lanes going bad, on four servers (20.6 million states). Searches with five servers, or with faults one view earlier, ran out of memory at over 30 million.

## Balancing by busy time

Three servers with four lanes each shared 32 cores, under the workload `shifting` in a closed loop. The ratio is the busiest lane's busy time over the mean, averaged over the seconds.

| A server's load is | Ratio | Edits/s |
| --- | --- | --- |
| the entries that it orders, as before | 1.34, 1.31, 1.36 | 86,000, 91,200, 83,100 |
| those entries, weighed up to eight times as its thread goes from half to fully busy ("weigh a server's tokens by its busy time") | 1.39, 1.34, 1.40 | 86,700, 87,100, 86,400 |

The guess had been that followers' work makes lanes hot. But four lanes averaged about 90% through five changes of the hot boards, and most others about 60%. In a smaller run, one server ordered twice its share and passed no token for 22 s.
The likely cause is that members which were late in the warm-up do not count as steady for up to 80 s, and so may take no token.

The second try therefore let a thread that is 85% busy pass tokens to any member that is not slow ("let a saturated thread pass tokens to members that have flapped"). It ran on ten cores, with two lanes each, after three pauses of one server.
That server still ordered nothing, perhaps because it counted as slow. The ratios were 1.21, 1.41 and 1.20, against 1.28, 1.19 and 1.22, and the rate was 4 to 6% lower.

Both were removed. What is left to try is how soon a member that was late or slow gets tokens back.
