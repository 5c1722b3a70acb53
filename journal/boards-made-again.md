# A board that is deleted and made again

Clients and other boards know a board by name alone. The first `Legacy` gave a successor the old clock, and a floor
above the `at` of the last multi-board edit decided. A review found that too little (`SuccessorTest`):

- An edit without `at` is stamped anew, passes the floor, and is applied twice on its other boards. An edit of one
  board was not covered at all.
- A sealed decider still answered `aborted`, which is final, after its legacy was taken. Its successor could commit it.
- A reminder that an old mirror sent to the sealed group was answered "release", though the successor had asked for
  that hold and might commit. And a successor could be given the very vote that its predecessor was releasing. Either
  leaves half a move.
- One edit stamped by a clock a year ahead would have expired the successor's moves for a year.
- Graves were dropped by group number, so with a full table an old board's went at once.

**Options.** Keeping the name free for five minutes is safe, but deleting and remaking a board is what one does while
trying things out. Having voters remember outcomes costs every move, and leaves single boards out. The whole table
of outcomes can be millions of entries, and its `seq`s would mislead.

**Chosen.** The legacy has each client's highest `n`, which the successor takes as settled. That needs no clock. It
must fit a message, so beyond about 600 clients the floor takes its place, which stops only multi-board edits with `at`. A
sealed board gives no new outcome. Asks and reminders name the decider's group.

**Left.** A watch that resumes with `after` cannot be told from one of the old board, as the API names no generation.
