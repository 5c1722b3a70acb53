# Checking an accepted loss that is real

**Decision:** one checker, `AcceptedLosses`, finds the position at which a decree's survivors leave the recorded order, judges whether that loss is lawful, and tells the other checkers to forget only what came after it. **Commit:** group: set an erased replica aside for a week, and check losses that are real. **Status:** still holds.

## The problem

The random runs accepted only losses that lost nothing, and never during a partition, because every checker assumed that a delivered entry stays for ever.

## Options

- **Stop checking a board once a loss is accepted.** That would check nothing where it matters.
- **Have the fault say what is lost.** It knows what the survivors have delivered, but they also go on from entries that they have only logged.
- **Wait for the first contradiction.** Chosen. It is excused only from a survivor, between a decree and the delivery of its view. No unnamed server
  may have delivered the lost entries, and no survivor may have synced the first of them. A replica that recovers the lost order from a
  returning disk is hidden from the other checkers, and must never become a member. `AcceptedLossesTest` shows each rule failing.

The rule on synced entries was wrong at first (seed 153 of the new faults): a survivor logged a client's resend of the lost edit in the same batch as the
decree's view. It now counts only what was synced before the decree.

## Other changes to the checkers

- `InstalledRosters` forbade a replica to erase itself while on the roster. It now allows that to one that a later decree had left out, and to no other.
- The simulated disk reported every blocking read as recovered bytes. Setting aside reads that way too, so only the reads of a recovery are now reported.
- After a real loss, watchers start from a snapshot, and reads that wait for a lost `seq` give up. The guide tells operators to restart clients.

## Left out

Seeds with multi-board edits get only the losses that lose nothing, since a move may be left half applied. Servers that are named as lost never work on behind a partition.
