# The excess of a surge waits in the clients

**Decision:** A pipeline of ordered edits narrows when a server refuses it as overloaded, and a full member of a busy board passes some of its clients to the others. Clients [stay with a server that is only busy](../bugs/clients-leave-busy-servers.md). **Status:** still holds.

## The problem

At `8cc89249`, nine servers that were offered nearly twice their capacity for 30 s refused 180,000 attempts a second. The longest wait was over 52 s, and the calm returned 30 s after the surge. That run also had 16 false suspicions and 4,481 views, on a host that withheld 43 core-seconds.

All real runs below are from a shared machine, whose other work changed the servers' capacity by up to a third from run to run. Only the pairs that ran side by side compare two versions fairly. Every planner used the Java client, and no answer was wrong.

## Where the time went

Six one-core servers carried 15,000 edits a second, and were offered 75,000 for 12 s. They already had the fix for busy servers.

| | in the surge | while the backlog drained |
| --- | ---: | ---: |
| edits confirmed a second | 30,000 | up to 47,000 |
| attempts refused a second | 68,000 | falling to none |
| admitted edits that were not confirmed | 8% | about 3% |
| cores of the lanes; of the gateways | 3.3; 1.5 | 3.2; 1.1 |
| timeouts, suspicions and views | none | none |

**The limit** is what the servers confirm when they refuse nothing, about 45,000 a second. The excess is then 360,000 edits, the longest wait in a fair queue 8 s, and the calm returns 12 s after the surge.

The servers refused a million attempts, but the clients counted only 168,000 resends. The others were *early* attempts. A pipeline's window began at 1,024, and a failure took from it only the edits that were in flight. So a planner with fifty waiting edits sent them all again after each probe, about twenty times.
Whatever was admitted behind a refused edit was ordered and logged, and then refused as `out_of_order`.

The stage `unordered` looks large at such times. It is the time of the refused edits, and no wait for a sequencer.

## The changes

1. **`overloaded` halves the part of the window that is in use,** and each outcome then widens it by an eighth of an edit. Other failures are treated as before, since [halving for a hold](pipelined-edits.md#what-went-wrong) was worse. A model server that refuses every eighth attempt now gets 277 for 100 edits from the TypeScript client, and got 929.
2. **A member that is 95% busy passes a quarter of a busy board's clients a second to one that is 12 points less busy.** Refusals had done that by accident, since a client leaves a server after the second. Without them, two members stayed full for over 10 s while two other servers were 75% busy.

| six servers, one run each | confirmed a second in the surge | refusals | longest wait | calm after | the machine's busy cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| neither | 30,000 | 1,130,000 | 29 s, and 7,556 edits dropped | 21 s | 26.3 |
| the first | 34,000 | 85,000 | 34 s | over 22 s | 26.1 |
| both | 31,000 | 87,000 | 33 s, and 814 dropped | over 22 s | 28.4 |
| both, and [tokens that leave a full server](../experiments/patches/tokens-leave-a-full-server.diff) | 41,000 | 79,000 | 21 s | 13 s | 24.1 |

These runs show the fall in refusals, and little else: the third ran beside the most other work, and in the last one server's core was far faster than the others'.

| three servers, side by side, 9,000 to 40,000 a second | confirmed a second in the surge | refusals | longest wait | calm after |
| --- | ---: | ---: | ---: | ---: |
| neither | 17,500 | 749,000 | 29 s | 20 s |
| both, and those tokens | 20,000 | 52,000 | 21 s | 15 s |

The second change by itself was measured in the simulator, on one seed, with `--scene surge --servers 9 --no-watchers --pipelined --load 2.2 --cost 2.3 --seed-cost 1.3 --fault-seconds 6`. The backlog 6 s after the surge was 806 edits instead of 2,912, and the longest wait 9.0 s instead of 8.3.

### With longer attempts

A later change lets an edit wait for seconds at a busy server. The same three servers ran side by side with and without it, on a busier machine than above.

| | worst 5 s of the surge | resends | p50 of quiet boards | longest wait | collections: p50, longest |
| --- | ---: | ---: | ---: | ---: | ---: |
| both changes, and those tokens | 14,700 a second | 20,000 | 2.2 s | 26 s | 56, 86 ms |
| both changes, and longer attempts | 18,100 a second | 4,100 | 4.3 s | 30 s | 96, 223 ms |

The backlog then waits in the servers' heaps, and a collection can outlast the suspicion timeout. No view changed. A smaller `maxWaiting` would bound that, and has not been tried.

The workload `surge-past-limit` has run once, on a machine so crowded that the servers were behind before the surge. It had no view change and one suspicion, and its backlog outlasted the run. Its limit of 20 s has yet to be checked on a quiet machine.

## What was built and not kept

| option | result |
| --- | --- |
| [A full server passes busy tokens to members with time](../experiments/patches/tokens-leave-a-full-server.diff), whatever their loads. | In that simulated scene it left 2,478 edits instead of 806. Side by side, with a quarter of one core taken away, the p99 of quiet boards was 15 s with it and without. That server's load was mostly quiet boards, whose tokens it does not move. |
| [A punctual neighbour's timeout grows with the link's round trip](../experiments/patches/timeouts-follow-queues.diff). | With stalls of 100 ms on average, two simulated surges had about as many suspicions and views with it as without. Deep in a surge few suspicions become views, because most timeouts have stretched already. It would delay every failover under load. |

**We guessed that admission limits a hot server needlessly,** since the slowest edits on [nine separate servers](../runs/nine-separate-servers.md) wait there. In our runs the window held back hardly an edit, and hardly a turn left datagrams unread. A lane with a queue was 100% busy. Admission is only where a full lane's queue stands.

## What stands in the way

- **Quiet boards' tokens do not move.** A server that is slower than the others stays full, with about a second of edits in its queue, while they are 80 to 90% busy. Moving hundreds of tokens would also make planners reconnect, or have their edits forwarded.
- **A move joins two pipelines of one planner.** So a busy board's backlog holds up that planner's quiet boards, and their p99 is nearly that of the busy ones. We infer that this also limits the busiest board's drain, since one edit in twenty is a move.
- **The false suspicions were not reproduced in a warm surge.** Seven surges had no view change. One run on a crowded machine, whose generator stalled, had 3 suspicions and 9 views in its surge. Each suspect was heard again within 150 ms, and collections there took up to 193 ms. A server that stands still for 200 ms is still suspected.
- **In the simulator's deepest surges, moves time out after they are admitted.** With `--no-watchers --load 2.5`, a single edit takes 0.5 s and a move 2.5 s, so most moves are sent twice. The real surges had no timeout.
- **A failure without spare capacity still costs seconds.** In `CollapseTest`'s scene the longest wait is 0.7 s before the fault, and 3.1 s after it. The busiest board's two survivors take 60 ms to read a datagram, and a view change has seven hops. They then write all of its watchers' events while they drain a second of edits.
