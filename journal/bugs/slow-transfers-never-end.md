# Transfers that were only slow were begun again for ever

## How it showed

A lagging member returned just as its boards' sequencer died. At a round trip of 100 ms with 5% loss, none of 150 boards worked three minutes later.
A wiped server behind a link of 4 Mbit/s received four times the size of its boards, and joined 9 of 64.
With one member down, a board stayed unavailable while the link between the others broke more often than a snapshot took.

Found by the review of `c04ea8f6`.

## Cause

A response had 5 s. All responses share the donor's disk and the link, so once they took longer together, every one was late, was dropped, and was asked for again.
A transfer also ended with its membership phase, and the next began at the first byte.

## Fix

A response has no deadline. The receiver sends a `Reminder` every 5 s, which a donor answers only if it has dropped the fetch. The receiver tries another donor only when
this one is suspected, or has sent nothing for any group during a wait that doubles each time. It does not count the time that its own disk takes.

A suspicion threw a snapshot away as well, at both ends. After two attempts have ended so, the next ones go on until a server is gone.

An attempt keeps the progress of the last, whatever ended that:

- The receiver keeps the chunks that it has (`PartialSnapshot`), and names them by their number and checksum. A donor whose snapshot begins with the same bytes skips them.
  It offers such a receiver its last checkpoint, which changes less often than its state, and the receiver goes back to the donor that was sending.
- A response that arrives after its transfer has ended is used if it extends the snapshot or the log. One entry may take longer than the link ever works.
- A fetch names the end of the receiver's log, so entries that are not safe yet are not sent again.

## Test

`ManyFlushesAtOnceTest`, and the last six tests of `SlowTransferTest`.

## Cost

A receiver stays with a slow donor for as long as that sends anything, even if another would be faster. After two suspicions, a donor that has really crashed
is left only when the wait for it ends, or after 15 s. A receiver that is cut off keeps the parts of its snapshots in memory. A fetch and a chunk have more fields.

A snapshot still begins again if the receiver restarts, or if the donor has taken a new checkpoint. A board that logs enough for that is working without the receiver.

## The attempt to break it

The use of late responses was checked by reading. An entry is appended only after the entry that it names, and replaces none. A wedged replica has no transfer, so it appends nothing after its report, and a server of another chain is not heard.

The parts of snapshots are in no account of memory. Twelve boards were left behind a link that kept breaking, both with and without a view that waited for them, and with clients waiting for different boards.
The receiver never held more than about two snapshots' worth, since a donor sends it one large snapshot at a time and mostly in the same order. A limit was tried, and was left out because it saved little and cost progress on some seeds.
With many donors the parts [did fill a heap](partial-snapshots-fill-the-heap.md).
