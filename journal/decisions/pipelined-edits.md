# Pipelined edits

**Decision:** An attempt at an edit may name its predecessor, and the state machine refuses it unless the table of outcomes has that one.
The clients retry only the oldest edit of a board, and resend the others behind it.

## The problem

Both clients awaited each outcome before they sent the next edit of a board. Behind a proxy with a round trip of 80 ms, a feed of 2,000 edits a second
got 12 through. At 150 ms, a colleague saw the end of a 3 s drag 11 s late. In TypeScript, a loop that read the state after each of 2,000 edits took 30 s,
because each read replayed every pending edit.

The limit is one round trip and one commit for each edit, at any rate that the board takes: about 85 ms at 80 ms, with 170 edits in flight.
A run of 8 s can confirm at most 1,980 a second, since the last round trip's edits are still under way when it ends.

## The design

`follows` belongs to the attempt, and not to the edit. The board judges the attempt only if the named edit has an outcome that needs no further try.
Otherwise it refuses, and records nothing. This needs no new replicated state, and an edit without `follows` has the same bytes as before, on the wire and in the log.

The order follows by induction. An attempt without `follows` is made only when all earlier edits have ended. One with it names a number that its predecessor
has had, and a final outcome under that number means that the predecessor has ended too.

- **`held`.** The held edit takes a new `n`, as before. Its successors keep theirs, so their old attempts can never be judged, and nothing can be applied twice.
  A client's `n`s can therefore appear out of numerical order in a history.
- **A settled predecessor counts as missing.** It may have been held, with its next try still on the way. Once it has ended the client leaves `follows` out, so this blocks nothing.
- **Reloads** need nothing new in the store, since the queue's order tells each edit's predecessor.
- **Moves** wait, as before. Only the decider has a move's outcome, so its other boards could not check it.
- **Earlier releases** ignore unknown fields, and would break the order silently. The clients therefore pipeline only after a `hello` that says `follows`.

**Versions.** Each step of a drag is conditional on the version that the step before it writes, so `follows` alone would not have helped a drag.
The state machine replaces `"ifVersion": -12` by the `seq` of the client's edit 12 before the application sees it, and takes the fingerprint after that.
A resend with the real `seq` is thus the same edit, and a different edit under a used name is still noticed.

## Options that we reasoned about, and did not build

| option | why not |
| --- | --- |
| Rely on one connection's order. | A refusal, a hold, a barrier for a version and a failover each let a later edit pass. |
| Send the waiting edits as one batch for each round trip. | The lag would be up to two round trips, and each edit would still need its own outcome and versions. |
| Keep an early edit in the replicated state until its predecessor comes. | It needs memory limits, expiry and a place in snapshots, to save a round trip in a rare case. |
| Require the predecessor to be confirmed. | Each rejection would cost a round trip and a window of resends. |
| Let the client guess its predecessor's `seq`. | Any colleague's edit spoils the guess, so a busy board would be back at one edit for each round trip. |
| Merge a drag's steps in the client. | Edits would lose their own outcomes. `editLatest` offers that to programs that want it. |

## Measurements

Three servers with heaps of 500 MB ran on loopback behind a proxy that delays every byte. One client offered 2,000 edits a second for 8 s, and the history was checked for order,
losses and duplicates. They had ten cores of a machine whose other cores and disk were heavily loaded, so the tails are noisy. The cells give four runs. The figures from before are of a single earlier run on four cores.

| at 80 ms | before | edits a second | p50 lag, ms | p99 lag, ms |
| --- | --- | --- | --- | --- |
| Java | 11.5 a second | 1,980; 1,980; 1,982; 1,984 | 90; 88; 85; 92 | 138; 159; 176; 198 |
| TypeScript, with the board open | 11.0 a second | 1,975; 1,979; 1,978; 1,973 | 97; 109; 99; 120 | 219; 235; 142; 421 |
| TypeScript, only sending | | 1,979; 1,976; 1,972; 1,974 | 85; 102; 92; 103 | 177; 308; 170; 196 |

The goal for the p99 was 250 ms, which two of these twelve missed. None reached the aim of 120 ms. One more run kept the data in memory, to take the shared disk out, and gave 175, 138 and 164 ms.
A trace of the TypeScript feed showed one change of server soon after its start. That delays about 1% of so short a run by up to a round trip, and probably sets this p99.

At 150 ms, a colleague saw the end of a 3 s drag after 156, 160, 158 and 172 ms. The loop of 2,000 edits takes 0.2 to 0.3 s, and one of 8,000 takes 0.8 s.

## What went wrong

- **We first halved the window at each failure.** A model board that held every tenth edit then got 17,533 requests for 5,000 edits. Now each resend costs one slot and each
  outcome earns one, which keeps that under 15,000, and a single failure no longer throttles a feed.
- **The first Java feed had a p99 lag of 1.9 s,** on a heavily loaded machine. A hint sent its first edit to a server to which it had no connection, and all others waited behind that.
  A pipeline now begins on a working connection, and moves when the better one is open. We did not measure this change apart from the load.
- **Each expired edit searched the history by itself.** After an outage of five minutes, 1,024 edits would each have read all of it. A search now tells the next where to begin.
- **A forgotten rejection looks like an edit that never arrived,** which the TypeScript client sends again under a new name. With a pipeline, its successor may be applied by then.
  The search now notices that, and reports the rejection.
- **A replaced edit could be written to the store again,** when the edit that it built on ended.

## Tests

`FollowingEditsTest` has the scenarios. The random runs have feeds that send each retry through any server (`SimulatedFeed`), and `ClientOrder` checks them without looking at `follows`.
It caught the planted bug `follow-a-held-edit` on seed 36. `PipelineFaultsTest` and `pipeline.test.ts` run the real clients against model boards that refuse, hold, delay and lose attempts.
The torture's experiments send chains over HTTP, and bursts through both libraries.

## What is left

- Moves are still one for each round trip, and so is an undo of a pending edit.
- A change of server costs a feed one round trip, since the edits in flight end first.
- After an outage of over five minutes, the edits that were in flight are resolved one at a time, and each reads its board once.
- In TypeScript, a read of the state after an event still replays all pending edits.
