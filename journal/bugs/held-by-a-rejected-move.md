# An edit was `held` by a move that had been rejected

## How it showed

A voter's sequencer was paused with a request for a vote in its socket. The decider rejected the move, and the client was told. The sequencer woke and held the part, and the next edit of that window was `held` (P11, P43).
A release that arrived after the client's next edit could do the same.

Found by the developer who fixed [a confirmed edit that was held again](applied-move-held-again.md).

## Cause

A voter cannot tell a late request from a new one, and recorded `held` as final without asking the decider.

## Fix

A message that runs into a hold is now *tentative*: while the board has votes whose outcome it has not heard, the rejection is not recorded. The replica that sent the message reminds the deciders of those votes,
drops the holds that are stale, and sends the message again (`HoldCheck`). That covers a single-board edit, a decider's own part, and a request for a vote.
These reminders never abort an edit that is under way. A decider does not have a voter wait for an edit that has expired, since it may have forgotten its outcome.

If a decider stays silent for 200 ms, its hold counts. The voter cannot tell that decider from one that has committed the edit, and a board in doubt must reject what collides with its holds.

`Inquire` had a related fault, found by reading. A voter said "not committed" while it still held the part, so a commit that the lost decider had sent could apply an edit that was then called rejected.
The voter now has such a hold dropped first, or else does not say so.

## Test

`MoveTest.aMoveThatWasRejectedMakesNoLaterEditHeld`, `aMoveThatWasRejectedMakesNoLaterVoteHeld`, `aMoveThatWasRejectedMakesNoLaterDecisionHeld` and `anEditIsHeldSoonIfTheDeciderCannotBeAsked`.
`StateMachineTest.aVoterDoesNotSayThatAnEditIsNotCommittedWhileALateCommitCouldApplyIt` and `aDeciderDoesNotHaveAVoterWaitForAnEditThatHasExpired`.

## Cost

A `held` answer takes a round trip to the deciders and a second multicast, or up to 0.4 s more if a decider is silent. Other edits take one more byte in the log.
A check covers the newest 64 undecided holds, and a message is final after half a second of finding stale ones.

## The attempt to break it

On six real servers, twelve clients sent 46,560 edits of one to three boards, all on three calls of each. Every edit went through two servers at once, two thirds had a timeout of 0.3 s or less, and a server was paused every few seconds.
The histories showed each edit on all of its boards once or on none, and none that had been rejected, or refused by both servers. Every request was answered.
An edit that is sent again can be overtaken by its client's next one. The contract allows that for edits in flight together, and the client libraries keep one in flight.
