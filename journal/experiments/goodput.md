# A saturated server keeps its goodput

**Decision:** A busy link's gap grows with its round trip. Clients ping a late server less often, watch a board at any of its members, and take a backlog away from a member that answers late.
**Commits:** `339b0709` and `b2499af4`. **Status:** still holds. All figures here are simulated; [one run on 99 machines](../runs/earlier-measurements.md#on-separate-one-core-machines) followed.

## The problem

On real one-core machines, some servers and the busiest boards [stayed in a bad state](../runs/one-core-recovery.md) long after a surge, a loss of power or a zone's return.
The simulator shows the same with 24 servers, once its machines are as busy in the calm as the real ones. All runs below use
`./tessera simulate starved --servers 24 --pipelined --busiest-rate 2000`, with these further options:

| scene | options |
| --- | --- |
| surge | `--cost 2.1 --scene surge --fault-seconds 20 --seconds 15` |
| power | `--cost 1.7 --scene power --fault-seconds 5 --seconds 45` |
| heal | `--cost 1.7 --scene heal --fault-seconds 20 --seconds 20` |
| calm, kill and pause | `--cost 1.7` |

We printed each server's packets, turns and processor time by thread, and the reason for each resend. That showed four causes.

1. **Pings.** A connection with an open request was pinged after every 100 ms of silence. After a loss of power, a server handled 1,600 to 1,900 packets of clients a second for under 250 edits.
   The ping now waits for twice as long as the server's answers take, up to 500 ms, which left 630 to 690 packets. When one connection's ping goes unanswered, the client's other connections ping at once, so a dead server is found as soon as before.
2. **Batches stopped growing.** At 85% of the processor, a link's gap had reached its 5 ms. A saturated server still ran 300 turns and handled 3,500 datagrams a second, whose queue delayed every hop by over 100 ms.
   Late acks then made most servers slow, and the datagrams for each edit rose from 3.4 to 7.8. Beyond a round trip of 20 ms the gap now grows in proportion, and an edit of the surge takes 3.0 to 3.2 datagrams.
3. **Watchers gathered on one member.** They used only followers, so the loss of one of three members put them all on one server, and they stayed there after the zone had returned.
4. **Planners stayed with a saturated member.** The hints assign a third of a busy board's planners to each member. The send window shrank before that member refused anything, so its planners kept their backlog while the others had time to spare.

## Before and after

Each cell gives seeds 1 and 2. Both columns include the backoff of multi-board reminders from `37bae104`.

| scene | figure | before | after |
| --- | --- | --- | --- |
| surge | edits confirmed a second, in its last 5 s | 5,100; 4,400 | 11,900; 11,900 |
| | p99 of quiet boards, 10 to 15 s after its end | 24.7; 23.3 s | 50; 37 ms |
| | most servers that were slow at once | 8; 9 | 0; 1 |
| power | backlog 45 s after the power returned, of about 60,000 at the peak | 59,000; 44,000 | 26,000; 26,000 |
| | the p99 of quiet boards is under 200 ms after | 30; 30 s | 20; 20 s |
| heal | longest wait | 14.1; 19.3 s | 1.6; 1.7 s |
| kill, and pause | longest wait | 0.9; 1.1 s | 0.7; 0.7 s |
| calm | p99 of quiet and busy boards, ms | 23, 45; 24, 56 | 23, 41; 24, 45 |

`CollapseTest` keeps a surge on 12 servers. On its seed it confirmed 4,800 edits a second before, 5,700 with the clients' changes alone, and 6,800 with both.

## What each change is worth

| left out | result |
| --- | --- |
| the later pings | A surge at cost 1.8, without the longer gap, fell to 10,100 edits a second instead of holding 12,900. |
| the longer gap | The surge fell to 6,800 edits a second, and all 24 servers became slow. |
| watching at the sequencer | With leaving but without this, the zone's longest wait was 2.1 s instead of 1.6 s, and the p99 of quiet boards during the cut was 110 ms instead of 35. |
| leaving a late member | With one member 20% slower, the zone's longest wait was 9.0 s instead of 1.8 s. The backlog after the loss of power was 28,000 and 52,000. |

## What we tried and did not keep

- **A smaller admission window on one core, in which a move weighs 17.** At first it ended a storm of reminders. Once those had their own backoff, it left a smaller backlog in two of four losses of power and a larger one in the other two,
  and it cost 3% in the surge. Commit `92f85109` has it, and `8fe5fa5c` removed it.
- **A gap that follows the utilisation up to 100%.** This was not built, because the compiler can fill a real core at a low priority, which says nothing about a backlog.
- **A longer interval between turns as well,** from the mean round trip, gained 3%. Stretching from a round trip of 10 ms gained nothing.
- **A send window that stops growing at 500 ms** removed the surge's resends, and gained 2%. But cold real servers answer in 0.8 s however little is open, and need the wide window.

**We guessed that slow servers caused the collapse, and they were only its symptom.** With the longer gap, the surge makes almost no server slow. After the loss of power about ten still are, and removing what they do showed no gain:

| removed | backlog after 45 s, seeds 1 and 2 |
| --- | --- |
| nothing | 26,000; 26,000 |
| becoming slow on complaints | 20,000; 33,000 |
| refusing clients while swamped | 34,000; 41,000 |
| forwarding the edits of a slow server's own clients | 26,000; 31,000 |

All three stay, because they protect clients from [a narrow link or a pause](../decisions/slow-servers.md). So load is still refused in more than one place.

## What remains

The backlog that remains is all the busiest board's. Its three members are saturated, mostly by their watchers' events, and confirm 3,000 to 4,000 edits a second against the 2,000 that arrive.
Its watchers may also still be spread unevenly after a fault, since nothing moves a watch that works.

Two runs with `--servers 99 --cost 1.7`, on seed 1 and only after the changes, show the same. A surge held 51,000 to 52,000 edits a second for 15 s. After a loss of power, the backlog fell from 239,000 to 77,000 edits in 45 s, nearly all of it on two boards.
While those drain, clients find their saturated members silent and resend about 1,400 edits a second, and 27 servers were still slow at the end. One member of the second busiest board sent 3.9 MB/s to 64 neighbours, which we did not trace.
On 24 servers, more patience with a silent connection did not shorten the backlog consistently.
