# Storing the berth plan in flat arrays

**Decision:** The berth plan (a built-in application that schedules ships) keeps its state in a few arrays that change
in place, instead of a graph of small objects. An edit became about four times cheaper, but missed its target of 1.5 µs.
**Commit:** `2c66d98`, then `fe9850a`. **Status:** still holds.

**The problem.** At the peak load a server applies 80,000 edits a second over 10,000 boards, so nearly every edit finds
its plan outside the CPU cache. The application's budget is 1.5 µs an edit. The [first version](../decisions/berth-plan.md) was a
graph of small objects. Every edit attached new objects to old ones, and the garbage collector's young collections then
had to find and copy them.

**How we measured.** `BerthPlanBenchmark` (JMH, in `bench`'s tests) plays the load generator's own
operations on 10,000 boards of 50 to 200 calls, chosen by Zipf's law. Java 25, G1 with 1 GiB for the
young, huge pages. The 32 cores had a load of 30 to 70 from other work, and one version's iterations
differed by half, so versions ran side by side or in turn and we give medians. Trust the ratios more
than the times. An edit's figures include copying its operations off the tape: 4% and 200 bytes.

| | objects | arrays |
| --- | ---: | ---: |
| an edit, in two runs each | 11.0, 9.5 µs | 2.3, 2.6 µs |
| its garbage | 7,730 B | 1,510 B |
| what it leaves behind | 97 B | 9 B |
| young pauses for 400,000 edits | 150, 214 ms | 5, 6 ms |
| `validate` | 1.43 µs | 0.50 µs |
| an edit on a board of 9,000 calls | 9.4 µs | 1.7 µs |
| a replan of 64 KiB | 1,000 µs | 390 µs |
| `toJson`, of 125 calls | 61 µs | 46 µs |
| `restore` | 360 µs | 140 µs |
| memory of such a board, when new | 36.3 kB | 30.2 kB |

**The 1.5 µs were not reached** on that machine. What is left is a quarter parsing, and a third or
more waiting for memory. What edits leave behind is arenas growing to their working size: 35 bytes
early in a run, 8 late, and none on the one large board. Memory fell little, since a call's own data
is about 150 of its 240 bytes; the rest is its hash, indexes and room to spare.

## What a plan is now

- **One idea for storage.** A `PackedHashTable` is named values in one `Arena`, which compacts in place. Calls
  are one table; berths and cranes are one each, and a piece's value is its timeline.
- **A timeline is 16-bit slots**, sorted by time, and searched through one dense array of windows.
  We considered a B-tree keyed by piece and time, and did not build it: on paper it has as many
  dependent misses for a usual board, and five times the memory. The price is that an insertion moves
  up to 20 kB. That is linear, but the board of 9,000 calls (900 a berth) does not show it.
- **Ids are hashed**, and sorted only by `toJson`. The hash has no secret, so ids chosen to collide can
  make a lookup walk 10,000 cells.
- **Strings stay UTF-8** where they lie (`Utf8Text`), from the request to the hash.
- **Two quick paths never say no.** `PlainInput` gives up on whatever is wrong or odd, and Jackson
  starts again; `SingleCallEdit` gives up on any obstacle, and a `Draft` finds the reason. So errors and
  rejections have one source each, and a quick path need only be right when it says yes.

## The steps

Each row is a comparison within one run, in µs an edit.

| step | without | with | kept |
| --- | ---: | ---: | --- |
| tables, `Utf8Text` and `PlainInput` (means) | 10.3 | 3.5 | yes |
| a call whose new window meets its old one keeps its place on timelines (means) | 3.0 | 2.8 | yes |
| `SingleCallEdit`, which also saves 800 bytes | 3.4 | 2.6 | yes |
| reading ahead only the arrays' headers (means) | 2.8 | 3.0 | no |
| `Prefetch`: every line of the short arrays (best iterations: 2.2 and 2.0) | 2.6 | 2.5 | yes |
| comparing and hashing names eight bytes at once (means of two runs) | 2.8 | 2.6 | no |

The last was within the noise, and so was its effect on `validate` (456 and 442 ns). `Prefetch` is near
the noise too, but won in each of four runs, by 5 to 25%. We had guessed that flat arrays would
be most of the cure for misses. They were not: table, cell, offset and block are still a chain, and
an edit follows three of them.

Not measured: an edit that meets a hold, which on the busiest boards is common. It took the draft, [until later](app-and-gateway-costs.md).

## How we know that it behaves the same

`JsonAgainstJacksonTest` mutates edits and plans, and Jackson must read alike all that `PlainInput`
takes (100,000 of each in a build; a million once). `NaivePlan` stays the oracle of the rules. Before
the old code went, both ran 1.9 million random edits among holds, and random `init`s, one in 25 with
a spoilt byte. Every hash, every sampled snapshot, and the text of every rejection and error was equal.
