# Fuzzing the decoders, and bounding the memory that clients can use

**Decision:** Every decoder has a fuzz target that gets past its checksum or signature. All connections share memory
budgets, and the server closes the slowest senders and readers when those run out. **Commit:** `fce7070`, then
`32c680a`. **Status:** still holds.

## Fuzzing

**The problem.** An input that a fuzzer has changed is rejected at the first checksum or MAC, so the decoders behind
that check are never exercised. Each fuzz target therefore makes its input pass the check: it signs the handshake
message, encrypts the payload, recomputes the log's checksums, or signs the token's claims. `taken` counts the inputs
that got through, and `FindingsTest` fails if a target's seed inputs no longer do.

**Speed.** Jazzer's tracing of comparisons finds magic values, but is slow. A tenth of the inputs
run with it, and the rest on coverage alone. With up to five changes to an input, 167 of 100,000 berth
plans were still valid throughout. The campaign makes two, which helped little: 0.3%.

**Found, and fixed.** None could be reached without the secret or the disk, except the last.

| Where | What | Now |
| --- | --- | --- |
| The directory's JSON | A missing field became a null, which threw wherever it was used | `NonNullJsonModule`: only a `@Nullable` component may be absent; also for commands and reports |
| | A negative seat number; a board on no server | Refused as it is read |
| The log | Under a good checksum: a negative length, serial or index, a manifest longer than its batch, a batch that calls a later place synced, a gap after a checkpoint. Each threw out of an array copy or an invariant | `UnreadableLogException`. It is not called damage, or a peer would silently mend a writer's bug |
| A board's snapshot | One client's outcomes out of order were taken, and written back differently | Malformed |
| A client's JSON | Half a surrogate pair in a name passed the gateway. Jackson cannot read that, so one `presence` could cost a watcher that uses Jackson a whole frame | Malformed |

Damage to a real log, datagrams on either side of the cipher and every binary message gave nothing.

**Wrong guesses.** The first directory target applied changes to whatever snapshot the fuzzer had made, and
soon reviewed a board that wanted no replicas. That is no decoder's business: a snapshot is used only
if a second member has vouched for its hash. The target now only decodes. Two "findings" in the
HTTP target came from Netty's channel in memory, which unlike a socket is taken apart in the middle of a
read, and takes any object for output.

**Not done.** No target gives a running `Node` well-formed lies, such as an acknowledgement from a seat
that does not exist. Whoever holds the secret is trusted, and may well be able to stop a server that way.

## Memory

**The problem.** Each connection was bounded, and their sum was not. With a heap of 512 MiB, 150
WebSockets that began a frame of 8 MiB, with no token, used up the direct memory. And 400 clients that
asked for a board of 8 MB and read nothing killed the server: a connection that held nothing could always
take one message, of any size.

**Slow senders.** A shared budget that refuses the newest sender lets a few hundred slow ones keep
everybody out, and a time limit alone bounds nothing. So when the budget is spent, the connection that has gone
longest without finishing a request is closed (`SlowSenderGuard`). An honest sender is done long before its turn.

**Slow readers.** What every connection is guaranteed shrinks as they grow many, and a larger message
needs room in the shared budget. That alone would let those who never read keep the budget for good,
so one that has read nothing for 3 s is closed while memory is tight (`SlowReaderGuard`). The price: a burst
that outgrows the budget, such as an edit of 200 KB to 15,000 watchers on a small heap, closes
watchers who might have kept up. They come back with `after`.

**What failed.** The first version still died twice under its own test.

- Answers over HTTP were judged by the event loop. One read barrier releases many reads in one turn, and
  each wrote the board anew before the loop saw any; the server's peers found it silent, too. Now they are
  charged where they are made, and readers of one large state share its bytes (`SerializedStateCache`).
- A closed connection was taken for freed. Netty lets go of its handlers only after the loop has read
  every other socket that is ready, and that can be thousands. Now they are removed at once.

**Files.** Connections could use up the process's file descriptors, and a log that cannot open a
segment stops the server. That was found by reading, and has no test. 1,024 are now kept back.

## A full disk

`FullDiskTest` fills a real file system under each of three servers, and takes every byte that the log
frees. It passed at the first try.
