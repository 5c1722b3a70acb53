# Answers that no board can give

**Decision:** These known issues stay, because each cure breaks a promise that matters more. Each keeps its expected failure. **Status:** still holds.

## A booking that races a renumbering

One planner chose B1 before that name went to another berth, and a second chose it afterwards. Without `ifBerths`, their requests have the same bytes and meet the same state. The API demands that the second is confirmed, so the first is too.
`at` does not help, since it says when an edit was sent and not when its plan was read. Ids for berths would help only the clients that send them, as [the guard](guarding-names.md) does already.

## A name that is used again on other boards

To refuse the second edit, its board would have to ask someone outside its own group before every edit. It would then stop whenever that party is cut off, although it has its majority. The answer that it gives is true of the second edit.

## A committed part that the app cannot apply

The other boards have shown their parts, and only the app can compute this one's state. To go on without it shows half a move.
Rehearsing each held part after every edit would cost [a rebuild each time](apps-that-throw.md#a-hold-that-is-broken), and would prove nothing: the app may fail for one `seq`, or for one order of the held parts, and neither is known before the commit.

## A voter whose decider is written off

The voter sees the same whether the decider has aborted, or has committed behind a partition and may return. Either guess can halve the move. Deleting the written-off board is the operator's word that it will not return, and ends the doubt.

## Floods of outcomes by many subjects

An unsettled outcome must be kept for five minutes, and a flood looks like an honest subject until it has sent more. So enough subjects fill any pool, and the only true answer left is `overloaded`.
Another division moves the number, at the cost of honest load: keeping a fixed share for each of twelve late subjects takes that room from the first, even if no other comes. A subject with under a thousandth of the pool is served regardless, until about 250 such subjects have come.

## Clocks that all fall behind

A server sees the same when clocks that were ahead from the start are corrected, and then [the time must follow](../bugs/few-clocks-misdate-edits.md).
