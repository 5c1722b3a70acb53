# Model checking multi-board edits with Spin

**Decision:** A Spin model checks the protocol for multi-board edits exhaustively, and deliberately broken variants
check the model. It found no flaw in the design, and three rules that the code must follow. **Commit:** `d0dba92`.
**Status:** partly superseded by [wrong-clocks](wrong-clocks.md): the model still has a floor, but the code now uses
tombstones to recognise a forgotten edit.

**Problem.** In a multi-board edit each board reserves what it needs (a *hold*) and votes, and one board (the *decider*)
commits or aborts. Boards later forget the outcome, once a *floor* on edits' timestamps has passed it, and a late
duplicate can arrive after all of them have forgotten. `testing/spec/multi-board.pml` searches every order of these events for
three moves over three boards. It found no flaw in the design, and three things that the code must get right.

**The floor is checked before the table of outcomes.** After a commit is forgotten, a late ask makes a
hold, its vote reaches a decider that knows nothing of it, and the decider aborts an edit that was
applied. That is harmless, and releases the hold. But a resend that found that abort would be told
`rejected`. Below the floor the only answer is `expired` (`ANSWER_BELOW_FLOOR`).

**The floor is checked when the commit is delivered**, not only when the request arrives. The model
lets the floor pass an edit between its asks and its decision, and commits only above it. A request
can be under way while its first outcome is forgotten, and would then be committed a second time.

**A read waits for undecided holds as well as commits.** The other board may already have applied an
edit that this one only holds (`READ_WAITS_ONLY_FOR_COMMITTED`).

## A wrong guess

The first model started every clock at zero, and moved clocks only by the three moves themselves.
Eight broken variants failed, but one that ignores the votes' timestamps passed all 2.7 million
states: the clocks never drew far enough apart to make a cycle. Letting one clock jump once, as
other edits would make it, exposed that variant, and took the search from 2.4 to 24.9 million states.
So the quick check searches jumps and late holds apart, and `--deep` searches them together.
Without the broken variant we would have believed a model that did not test Skeen's rule at all.
