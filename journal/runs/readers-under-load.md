# The feed, the past, the listing and search under load

`./tessera bench --workload readers` offers half the peak, and beside it `./tessera bench read` takes its steps. `readers-large` has boards with ten times the calls. Each step's line gives what the readers waited, and what the edits did.
The readers use the Java client, and check each answer: a consumer gets every `seq` once, and a past state has the hash of its edit.

## What a profile showed, and what we changed

Three servers, the generator and the readers shared three cores, with 2,000 boards and 4,500 edits a second. Such a machine is saturated, so only the shares of a profile mean much.

| Found | Change | Rejected |
| --- | --- | --- |
| Surveys were half of what the feed cost the lanes. Each server that had a consumer made its own, so nine servers would look at all 88,000 replicas 18 times a second. | The first keeper of a zone surveys for all its servers (`KeeperChoice`). Any other stands in if that one refuses or is slow. | A longer gap between surveys, which adds to every lag and twice to every search. Sharing a pass between surveys, which needs them to wait for each other. |
| A turn took one slice of each survey, of 512 replicas or 2 MB of calls, and served all waiting consumers at once. An edit waits for several turns. | Steps are about a third of that size, and a turn takes one more for each 0.5 ms that the last one took (`Slices.takeSteps`). | One small step in each turn. At turns of 2 ms a search would need most of a second for each round. |
| Each consumer's part was selected by two globs and a CRC of every name. | A row keeps its hash, and that is tried first. | |
| A read of a few recent edits decompressed a block of 128 KB once their batch was written, which at the peak is within a second. | The written batch stays readable until its memory is needed again. That takes no more heap. | Letting every reader use it. `HistoryCopyTest` showed that an idle server then does not notice that its newest file was deleted, so only the feed does. Skipping the archive's thread too, which changed the order of callbacks. |
| A page of up to 4 MB was encoded on an event loop that also carries edits. | A worker encodes it. | |
| A search decoded every vessel's name. | It compares bytes first. | An index, which every edit would pay for. |
| Two fifths of a replay of the largest board measured notes that had not changed. | An amendment measures only what it changes. Live edits gain the same. | Closer bases, at 12 MB each. |

These changes were not timed one by one. A zone's one keeper has a price: where only its own links are broken, the whole zone is told that the boards behind them are `unavailable`.

With that keeper paused for 5 s under load, the longest lag was 1.9 s. With it killed and restarted, it was 1.4 s. No edit was missed or repeated, and no board was called unavailable. Searches just after the restart took 1.2 s in the median, and one of twelve took 1.56 s.

## The figures on three saturated cores

No run has yet been made on nine servers with 20,000 boards. These are single runs with four consumers, on a machine whose other cores were overloaded, so they show neither a gain nor that a limit holds. Times are p50 / p99, in ms.

| | before, 2,000 boards | after, 2,000 boards | after, 200 large boards | limit |
| --- | --- | --- | --- | --- |
| Edits a second | 4,500 | 4,500 | 2,250 | |
| The feed's lag | 130 / 419 | 155 / 444 | 176 / 409 | 2,000 |
| Edits in the calm | 6 / 39 | 8 / 49 | 18 / 70 | |
| Edits during a catch-up | 10 / 68 | 19 / 87 | 49 / 151 | 1.2 times the calm |
| A past state | 28 / 139 | 45 / 185 | 87 / 395 | 100 |
| A page of the list | 13 / 44 | | 15 / 50 | 200 |
| A search for one call | 233 / 482 | 270 / 589 | 197 / 776 | 1,500 |
| A search that every board matches | 265 / 910 | | 828 / 2,148 | 1,500 |
| A past state of the largest board | 836 / 2,082 | | 1,050 / 1,977 | 2,000 |

The middle column lacks the changes to names and notes. Nothing paces a consumer that catches up, so it slows the edits wherever the servers have no time to spare.

## Each interface

Five servers shared three cores on a busy machine, without other load. The board had 75 calls and 3,000 edits. Times are median / slowest, in ms.

| | HTTP | TypeScript | Java | command | page |
| --- | --- | --- | --- | --- | --- |
| A past state | 17 / 30 | 9 / 16 | 15 / 102 | 974 / 1,087 | 90 / 126 |
| A diff to it | 19 / 39 | 13 / 21 | | 885 / 947 | 108 / 145 |
| CSV | 7 / 28 | 5 / 10 | | 925 / 1,016 | |
| The list | 1 / 30 | 2 / 10 | 8 / 26 | 947 / 1,087 | 62 / 109 |
| A search | 53 / 95 | 52 / 56 | 52 / 71 | 969 / 1,154 | 332 / 360 |
| The feed from its start | 46 / 119 | 48 / 60 | | 1,185 / 1,218 | |

The HTTP column came first, and so includes the servers' warming up. The page waits 250 ms for typing to pause before it searches.

A command's second is the largest gap, and stays. In a checkout, 0.2 s pass before Java has started. We guessed that the server's class archive would save most of the rest, but it gave 0.91 and 1.06 s against 0.98 and 1.33, since Java then loads all of its 11,600 classes. Commands would need an archive of their own.

## A wrong answer that these tests found

The changes gave `FeedSwarmTest` other schedules, and its seed 91 failed. After an accepted loss, a move that is dated before the loss asks its other boards whether they have it. Meanwhile its client had sent it again with the present time, and that attempt was committed.
The first was then told that the move was partly lost, although it was whole. The decider now looks at its own decisions once more, behind a barrier. `LostOutcomesTest` has the scenario.

## States, but no edits

On a starved host, a step of `bench read` once gave states and 0 edits a second. That was the feed's start, and no wrong answer. Boards take turns, so a consumer gets every board's state before it comes back for the first board's edits.
We repeated it with 4,000 boards on three saturated servers. The first 5 s gave 48 states and no edit, the next 25 s gave 3,000 states and 40 edits a second, and the edits flowed once the remaining states had come. The consumers' check of each `seq` found nothing missed or repeated.

## Why 16 consumers fell behind on 800 servers

They got [84,000 edits a second](eight-hundred-servers-under-faults.md#readers-beside-the-load). A consumer has one request under way, and a page holds about 10,000 edits, so that is a page every 2 s. We expected the cost of reading packs, but in a profile of the three servers the whole feed was 5% of the lanes' samples and under half of the archive's. The time goes in waiting.

| Wait | Change | Gain by itself, in `FeedTest` |
| --- | --- | --- |
| A survey's result was used for 0.5 s from its beginning. Where a survey takes that long, every page waited for the rest of one and the whole of the next. | The last result serves for as long as continuous surveys could leave it the latest, at most 1.5 s, and its use starts the next survey. An empty page still needs a fresh one. | With a survey of 300 ms, a page comes within 200 ms. It did not before. |
| With over 80 boards in a page, each read took 128 edits, and a board's reads follow one another. A board with 2,000 edits a second needed 31 round trips for each page. | Reads take up to 1,024, as long as all boards' first turns fit in the page. | At a round trip of 50 ms, one page has all 3,000 edits of a busy board. Before, its second ran out after 2,560. |

These causes come from reading the code, and the gains are simulated. The feed of the peak is also about 500 Mbit/s, which that run's one machine may not have had, so `bench read` now has `--parts`.

Two limits stay. A lane reads four pages of history in a turn, so on a saturated server the feed's lag grows with the number of boards; that keeps the edits first. And a consumer with more than 4,096 boards outgrows the cache of locations on a server that is no keeper, which then asks a keeper for every read.

## Why a past state took 173 ms there

We measured the processor time of each read on two one-core servers, for a board with 150 calls and 20,000 edits. A server's first read took 110 to 130 ms, of which a third was the replay, a third the lane and the rest mostly the compiler. The next few took 25 to 60 ms, and from the thirtieth on about 20 ms with the idle server's own work.
In that run a few hundred reads went to 800 servers, so most were probably a server's first, on a core that was three quarters busy. A rehearsal at the start would hide that, but would take the time from every restart, so we left it.
