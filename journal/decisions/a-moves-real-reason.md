# A move that a board denies is answered like an edit of that board

**Decision:** if no board has held anything for a move, it gets the denying board's own answer, and nothing is recorded. Boards that are likely to deny it are asked first. Only if another board holds a part is it rejected, with the reason `no_such_board` or `over_quota`.

## The problem

[A quota or a deletion was reported as `aborted`](../bugs/moves-aborted-for-other-reasons.md), which clients retry in vain. A refusal and a 404 promise that the attempt had no effect. But a vote may be released only after the decider has recorded an outcome, since another attempt may carry the same vote and commit it.

## Options

Only the last was built. The others were compared by reasoning.

| option | verdict |
| --- | --- |
| Record the abort, and translate it at the gateway. | This was the old design for deletions. The abort showed again after an undeletion, and the translation compared messages. |
| Record that these votes are void, without an outcome. | It adds a kind of record to the table of outcomes, with its own expiry. The holds would still have rejected other edits as `held`, which is an effect. |
| Let a voter withdraw a vote that only one attempt has been given. | It needs a new step and a replicated flag, and has the same effect on other edits. |
| Ask the voters one after another. | Every move of three boards would take another synced round, and the second voter can still deny it. |
| Record nothing if nothing is held, and ask the likely deniers first. | Chosen. It is exact for two boards. Every server already knows the full quotas, and a keeper knows the deleted boards. |

A voter names a deletion or a quota in its vote (`Obstacle`), so the rejection that remains has the true reason and the voter's `seq`. No client retries it.

## A planned change of a roster

A voter asked for an abort after six ticks of 200 ms, whatever the distance. A move of a replica stops its board twice, each time for four to eight round trips, and a move of a ship can meet that on both boards.
Pausing the ticks during a planned view change was not built, since a voter cannot see the decider's. A tick now lasts at least four round trips to a majority of the board. A first guess was to use the quickest round trip, which load does not lengthen. But that never rises, so it misses a route that has become longer.

## Cost

- A move of three or more boards takes one more round if a voter's quota is full.
- With round trips of over 50 ms, a board notices later that a decider is gone: at 160 ms it asks for an abort after 3.4 s, and is in doubt after 6 s. A decider's crash is still noticed by its view change.
- A move of three or more boards can be rejected where one of two boards would be refused. That takes a race, two voters of which only one denies it, or a server without the whole directory.
- The votes need format 14.
