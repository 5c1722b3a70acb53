# Bug: a member that the majority needs fetches for ever

Seed 60058613 left a board of five with three working members, one of them 247 ms away, and with a memory budget of 8 KiB. Every edit then took just over a second, which was the clients' timeout.

The first guess was that the check's limit was too tight, since the board went on applying edits. The trace showed that the distant member had fetched all of its 906 entries, although the sequencer had also sent it each of them.
It had begun the view one round trip behind. Its hold-back queue was therefore over the budget, was emptied, and left the next gap. Under steady load that never ended.

A member now keeps its queue while the others are no majority without it, unless its server's memory is overdrawn. The senders' windows bound that queue, because nothing is delivered until this member logs it.
`DistantMembersTest` has the scenario. Before the change its member fetched 508 entries in the last three seconds, and now it fetches none.
