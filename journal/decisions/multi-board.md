# Multi-board edits: who drives the protocol, and who recovers it

**Decision:** One replica drives a multi-board edit and logs nothing of its own. Each voting board repeats its vote
until the deciding board (the first by name) answers, and that one retry recovers from every lost message or crash.
**Commit:** `5080d84`. **Status:** partly superseded by [wrong-clocks](wrong-clocks.md): outcomes no longer have a
wall-clock expiry, and a tombstone covers each attempt's `at` instead. [multi-board-rivals](multi-board-rivals.md)
measured the protocol against two alternatives. A commit has since gained a fourth round, [its ratification](../bugs/survivor-applies-an-aborted-move.md).

## The problem

An edit of several boards must be applied on all of them or on none. The starting design fixes the steps: each board
reserves what it needs (a *hold*) and votes, one board decides, and all apply the edit in the timestamp order of Skeen's
algorithm. The design leaves open who drives these steps, who repeats what after a crash, and when each table may forget
an edit. Those choices decide how many rounds an edit waits for, and whether it can be applied twice. We made them on
paper. Other orderings, and the cost of one order over all boards, were
[built and measured later](multi-board-rivals.md).

## What we chose

**The driver logs nothing before it asks.** Logging the edit on the decider first would let any of its
replicas take over, at the price of a fourth synced round in every move. Instead a move takes three
(hold, decide, apply), and one whose driver dies is aborted when a voter reminds the decider. The client
is answered as soon as every `seq` is known; recording them and releasing the receipts follow after.

**Only voters have timers.** A voter repeats its vote, and later its `seq`, until it is told to commit
or release. The decider only answers. One message, `MultiBoardStep.Remind`, thus covers a dead driver, a lost
commit, a lost receipt and a late duplicate. The timer runs only while a board has claims, and dates
them all from eleven samples of the logical clock, with nothing kept per claim.

**A vote names its hold.** A board's clock never gives a timestamp twice, so `Commit` and `Release`
carry just that number, and can't touch a later hold for the same edit.

**A release pins the outcome.** A voter lets go because the decider says that the edit can't commit. That
must stay true for a `Decide` that is still in some queue, whatever the clocks do. So whenever an outcome
is recalled for an attempt, it is made to cover that attempt's `at` (at first by stretching its expiry);
and a voter shares a hold
only between attempts with the same `at`.

**The decider is the first board by name**, not one picked by a hash. Either is fixed by the set of boards,
and this one any client can work out, and so go straight to its sequencer.

**Holds are not in the application's snapshot.** What was held can always be held again, so the board
keeps the operations and asks for the holds afresh. The application's interface gains one method.

**A read of several boards has no decider.** It changes nothing, so a board may drop its fence at will
and the read is merely refused. A dead reader can therefore never put a board in doubt.

## Two places where the design's words were not enough

- *"An empty multi-board edit"* can be ordered before a move that is undecided on one of its boards,
  although a read of a third board has already shown that move's other half. So a fence first waits for
  the holds that it finds, as a default read does, and only then takes its timestamp.
- A hold *"frees nothing until applied"*, so booking the berth that a moving ship is leaving would be an
  `overlap`, with a ship that another board may already show as its own. We hold the windows that a part
  gives up too, and answer `held`.

## What failed

The first version asked the other boards before it looked at the edit's age. The promise checker's first
minute on real servers showed an expired edit in a board's `pending`: it was answered `invalid`, which
promises no effect, while its holds could turn other edits away. Stale edits now hold nothing, and one
that expires while under way is answered `unknown`.
