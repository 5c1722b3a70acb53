# The feed reads each cell through a relay

**Decision:** where not all servers are keepers, a consumer's server sends its reads to one or a few servers of each cell, which ask their own neighbours. A page that has events does not wait over 400 ms for a board, and a consumer takes every survey that is new to it.

## The problem

On [800 full one-core servers](../runs/eight-hundred-servers-under-faults.md#the-second-run), 32 consumers got 67,000 of 150,000 edits a second, in a page every 2 s each. The edits' p99 did not rise, so most servers did little for the feed.

Even the quietest of the 20,000 boards has about one edit a second. So nearly all of a consumer's 625 boards have news for every page, and they lie on some 430 servers that its own server otherwise never talks to. The router monitors each server that it calls, with a ping first and then heartbeats for over half a second. These figures are counted from the code, for one page:

| | direct reads | through relays | least |
| --- | ---: | ---: | ---: |
| Servers that the consumer's server monitors, and paths that must be open | 430 | 27 | |
| Datagrams in and out, without the edits themselves | about 7,000 | about 400 | 54 |
| Datagrams for half a second's edits, of 700 KB | 540, and their acknowledgements | the same | the same |
| Rounds of reads | 8, each with a ping | 3, of two hops | 1 |
| The page waits for | 1 s of asking, and then its slowest board for up to 1.5 s | 400 ms after its last call | |

One core is full at about 10,000 datagrams a second, and these had a quarter to spare.

## What the simulator showed

A full fleet takes too long to simulate, so the scene `feed` was given one consumer's shape: `--servers 200 --boards-each 3 --load 0.16 --consumers 1 --cost 3 --no-watchers --pipelined`. That is 600 boards and 4,500 edits a second, on cores that are half busy. Each column is one seed.

| | before | after |
| --- | ---: | ---: |
| Time of a page | 2.5 to 2.7 s | 0.47 s, which is the pace of the surveys |
| All 600 states have come after | 9 s | under 3 s |
| Edits a second, at the end | 3,450, and falling behind | all |
| Lag, p50; p99 | 6.8; 10.4 s | 0.64; 0.89 s |
| Datagrams a second into the busiest server | 2,100 | 1,350 |
| False suspicions in 12 s | 201 | none |
| p99 of quiet boards' edits, against 24 ms before the feed | 20 to 24 ms | 24 to 25 ms |

The first column has the real run's pages, and its unchanged p99. With 90 servers and 360 boards (`--cost 4`, seed 7), the longest lag fell from 3.2 to 1.0 s, and the longest edit from 1,394 to 468 ms.

An edit of a quiet board waits up to 500 ms for the next survey, then for that survey, and then for its page. Only a shorter gap between surveys could bring the lag much below 0.9 s.

## The options

| option | result |
| --- | --- |
| Larger reads, and using the last survey for longer | [Built earlier](../runs/readers-under-load.md#why-16-consumers-fell-behind-on-800-servers), and no gain at this size. They had been tested on seven servers. |
| Unmonitored calls to the fewest servers that cover the boards | Not built. It saves a hop, but still needs about 170 paths, every board's roster, and a failover of its own. |
| One request with all reads for each relay | Not built. It would need a deadline and a budget of bytes in the relay, whereas the links already put calls of one turn into one datagram. |
| Asking a late board's other members too | Not built. A server that is itself behind would double its own work. |
| Each read referred to a relay in the board's cell | Chosen. The relay's neighbours are monitored already, and the router's failover applies unchanged. |

Only a board's own answer is taken from a relay. After anything else the consumer's server asks for itself, so a relay cannot make it report `purged` or `gone`. The price is that every edit crosses the network twice.

## The other changes

The first three came together with the relays, and their gains were not measured apart. `FeedPaceTest` shows the behaviour of most.

- **A late board is left to the next page,** which begins with it and waits for it, so it cannot starve.
- **The window of reads grows eightfold in steps,** so calls share datagrams.
- **A waiting request takes a survey that was already under way,** as a hint. It used to wait for the one after. An empty page still needs one that began after the request.
- **A keeper does not send the same heads twice.** The consumer's server remembers which survey a page has used up. By count, that halves what a keeper sends.
- **Boards that surveys miss are asked anyway,** beside others that have news, and for a start at `now`.
- **A relay whose reads take twice as long as its second's is left** for 20 s.

## With limping servers

A fifth of 60 servers lost half their time, in stalls of 100 ms, beside three consumers. They kept up. In four intervals of 3 s, the lag's p99 was 0.9, 1.6, 1.6 and 2.5 s. With the rule that leaves a slow relay it was 1.0, 1.3, 1.3 and 3.3 s, on a tree that had other changes too. **So that rule shows no clear gain,** and it stays on the argument alone. Single edits waited up to 7 s in both runs, and we did not run that fleet without consumers.

**One harsher run did not keep up.** It had the 200 servers above, of which all lost 10% of their time and fourteen 40%, and first datagrams took up to 3 s. Edits had a p99 of 360 ms before the feed began.
Every survey missed some boards, so the start at `now` took 12 to 18 s. That is why such boards are now asked themselves. Pages then took 2.4 s, for 2,900 of 4,500 edits a second. We suspect the consumer's own server or a limping relay, but did not trace it, and did not finish a run with the last two changes.

## On real servers

**99 one-core servers at their full share** had the relays and the first three other changes. Their hosts withheld 12% of the time, and the generator was late for a tenth of the edits. This is one run, with 16 consumers.

| | before the feed | while it follows |
| --- | ---: | ---: |
| Edits a second, offered; in the feed | 18,600 | 18,600; all |
| Lag, p50; p99; longest | | 0.57; 1.0; 1.4 s |
| Quiet boards' edits, p50; p99 | 17; 195 ms | 26; 189 ms |
| Datagrams for each edit | 5.4 | 6.0 |

A page waited 337 ms for news, and 124 ms for its 109 reads, of which 0.1 were late. A survey took 121 ms, and missed 3 boards. Each consumer had only a quarter of the boards that it has in a full fleet.

Six servers on a shared machine, which use no relays, gave four consumers 9,000 edits a second with a lag of 0.18 and 0.34 s. **The edits' p99 was 102 ms meanwhile, against 79 ms before and 39 ms after,** and 406 ms while the consumers read all states. The earlier code was not run beside it.
A run of nine servers at 30,000 edits a second was saturated before its consumers began, and their lag grew to 30 s.

## What stands in the way

- **The consumer's own core.** All its edits pass through one server, in datagrams and then over TCP. In the cost model, 4,700 edits a second take about a fifth of a core. More consumers spread that. Compressing the reads would save datagrams, and was not tried.
- **The keeper.** By count, each zone's keeper receives 680 KB a second of heads at 20,000 boards, and sends 370 KB to eleven consumers. No simulation had that many boards.
- **The rise of the edits' p99 at full size is not measured here.** The simulated fleets had the traffic of at most three consumers, and the rest of the load was imitated by a higher cost.
