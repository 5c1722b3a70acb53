# A member whose application was slow kept its whole backlog in memory

## How it showed

One of three members of a replicated counter took a millisecond for each message, while the other two went on at full speed. Its heap of 128 MiB filled up with about a million entries, and `hasRoom` was false for all of that server's groups meanwhile.

Found by a tester of the group library, and confirmed by a developer on real servers.

## Cause

A member logs entries as they arrive, however far its deliveries lag. When memory is short their payloads are spilled, but about a hundred bytes of each entry stay in the heap. Nothing limited their number, unless the member also fell behind in logging and got a snapshot.

## Fix

While memory is tight, a member with 20,000 safe entries to deliver logs no more (`OrderedMulticast`). It goes on as soon as it has fewer, and then fetches what it has missed, or a snapshot.
That is the pause which a member already makes while its disk is busy. It acknowledges only what it has logged, so no promise depends on it. The backlog is safe, so it drains without any other member. A diverged member does not deliver, and is therefore exempt.

## Test

`ExpensiveEditsTest.aMemberThatAppliesSlowlyKeepsABoundedBacklogAndCatchesUp` and `aMajorityThatAppliesSlowlySetsThePace`.

## Cost

Availability: a group runs at the pace of such a member's application if it needs that member for its majority, or while that member holds the token.

## The attempt to break it

A tester found, on real servers, that the limit only kept a member from beginning a fetch. One that had begun went on for as long as the group was faster than the fetch, and the member again held a million entries.

A fetch now stops at the same limit (`StateTransferReceiver.onOverrun`). A member ends it, and fetches its gap again when it may log. A joiner pauses it, keeps its catch-up permit meanwhile, and may then be sent a second snapshot, which completes the transfer. The fetch of a flush goes on, because its group has stopped.
The tests are `ExpensiveEditsTest.aMemberThatAppliesSlowlyDoesNotFetchWithoutEnd` and `aMemberThatAppliesSlowlyRejoinsWithABoundedBacklog`. In the tester's reproduction the slow member now ends with 40,000 entries.
