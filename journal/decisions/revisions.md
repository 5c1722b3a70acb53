# Revisions guard the changes that are not edits

## The problem

[A late copy of a deletion deleted a board again](../bugs/late-copy-of-a-deletion.md). A copy can wait in a proxy, in a paused server's socket, in the audit log's queue, or between two servers. Plain HTTP clients send nothing that tells copies apart.

## The options

These were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Give each request `client`, `n` and `at`, as edits have | A plain request has no name, so its copies look like different requests. That case would need a second mechanism. |
| Compare the request's time with that of the last change | The times come from different servers, and the window is a few milliseconds. |
| Refuse whatever has waited for 250 ms | Distant zones and slow disks would refuse every change. |
| One revision for all of a board's settings | A client whose answer was lost could not tell its own change from a colleague's change of another label, and would have to fail. |
| One count, and for each setting the count at its last change | Chosen. |

## The design

A change names the count from before its first attempt, and leaves alone what has been set since. Whatever that was, it came while the client waited or later, so the change can count as made just before it. No client or server therefore retries, and concurrent changes all succeed. An operator's order is 409 instead, since a purge that did nothing must not be confirmed.
A change that alters nothing is counted too, or an abandoned earlier one could still reverse it.

For a request without a revision, its server reads the present one. That is right if the setting is older than the request. So the replica tells the setting's age by its monotonic clock, and the server compares that with the request's wait. A wait of under 250 ms is not compared, because a follower learns of a change up to 50 ms late, and the next request of the same client would be refused.

A first guess was to choose the revision as of the request's arrival, and so never refuse. But the arrival is estimated early, and the request would then yield to a change that had been confirmed before it.

## An abandoned change can still win

A change that its client has given up may land between a new one's read of the revision and its write. Both then name one revision, and the first stands. Two ways out were worked through, and neither was built.
If the loser tried again with a new revision, a late copy would do so too. If each read gave a higher revision, the later request would always win, but every `GET` of a revision would be a write, and a plain request would still get its number only on arrival.

## Cost

A library's change takes one more round trip, and each change is logged even if it alters nothing. A board keeps up to 64 entries, and the directory 1,024. The guard needs format 14. Before that, a server only refuses what has lain in its socket for 250 ms.
