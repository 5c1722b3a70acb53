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

- `InstalledRosters` forbade a replica to erase itself while on the roster. It now allows that to one that a later decree had left out, or whose bad disk has taken it back to before a decree
  (seed 4965: a survivor with a damaged log cannot tell that it was one, and already counts as a lost disk).
- The simulated disk reported every blocking read as recovered bytes. Setting aside reads that way too, so only the reads of a recovery are now reported.
- `InstalledRosters` looks for a view's bytes on a disk. It skips the server's own shelf, or a copy that was set aside would count as not erased.
- After a real loss, watchers start from a snapshot, and reads that wait for a lost `seq` give up. The guide tells operators to restart clients.

## Planted bugs

`survey-omits-working` fails about one in seven of the seeds that have `MistakenLoss`. `lost-order-returns` was at first caught by 1 of 129 seeds
with a real loss, and after other changes by none of 372: a lost disk was put back only among the faults, where the groups can seldom bear another old disk.
Now one is also put back after the fleet has recovered, and 8 of 63 catch it.

## Left out

Seeds with multi-board edits get only the losses that lose nothing, since a move may be left half applied. Servers that are named as lost never work on behind a partition.

## What a review found

`AcceptedLosses` counted a server as named for every board once any command had named it, even one that was turned down, as each of
`MistakenLoss`'s is. It now counts only commands for that board, or for all, that may have taken effect. The other checkers forget only
what lies beyond the position that it gives them. No checker of the random runs requires that an erased last copy is set aside; only scenarios do.

## What a second review found

The excuse for seed 4965 was wider than stated above: any bad disk in the whole run excused a survivor that erased itself, even one that had
gone bad before the decree. It now takes a disk that went bad after that decree (`InstalledRostersTest`). The other changes that are listed above are
as strict as the rules that they replaced, and so is the narrowing of `AcceptedLosses` to one board.

The scenario in which [both sides accept a loss](setting-aside.md) asserts the same since it lets the sides go on in turn. The sides cannot hear
each other until the heal, so their order does not matter to the board. It still fails when both sides get the same era.

## A false alarm about a flipped bit

`InstalledRosters` blamed a newcomer in seed 1037463, at `a92f350`, for erasing the view that had brought it in. A flipped bit had taken that view. The server
therefore took itself for an unwanted guest and erased its replica, which the checker rightly excused. It crashed before the erasure was written,
recovered from the same damaged log, and did the same again. The checker took the first erasure for one that came before the damage.

The verdict on an erasure now also holds for the next one, provided that the disk was damaged before both and that the server has not begun to write
the view since. Erasing a view before the damage, or one that was written anew after it, is still caught. `InstalledRostersTest` shows all three.

## A board that the operator had deleted

Seed 2023593 failed at `10ad5b4` with "accept-loss is refused for a board that works". The check was wrong. The operator had ordered that
board's deletion 0.2 s earlier, all five replicas were erased before the survey ended, and a server that had not yet heard of the deletion
said, truly, that no copy was left. `MistakenLoss` now excuses that answer only if the deletion was ordered and no replica remains.

## A false alarm about two groups with equal views

`InstalledRosters` blamed the newcomer F in seed 2039250, at `10ad5b4`, for erasing view 7 of group 9. We first suspected that F had retired with that view
in its log. It had not: its old disk dated from 1.784 s, and the view was proposed at 1.982 s. But group 2 had the same servers, and had logged a view 7 with
the same bytes just before the disk was copied. A view does not name its group, and the checker searched all of a server's bytes for it.

A view now counts only inside a frame of its own group's ledger (`LoggedView`). This is stricter than before, because the same mistake let one group's
view complete the majority of another. It also replaces the special case for copies that are set aside. `InstalledRostersTest` shows all three.

## What a third review found

The review covered the changes for seeds 4965 and 1037463. Neither excuses more than it says, but the claim above that a view written anew after the damage
is still caught held only for a second erasure. A first erasure was excused whenever the server had also synced the view before the damage. It is now
caught too (`itsWordFallsIfItsFirstErasureIsOfAViewThatItWroteAnewAfterTheDamage`), and seeds 201 to 700 pass with that rule.

One gap remains. Every start on a damaged disk counts as a new bad disk, so damage from before a decree excuses a survivor that restarts after it.

## A false alarm about a survivor that restored a snapshot

Seed 2159115 failed at `cb4b262` with "E goes on from position 12, but A has delivered 14". The check was wrong. The survivors A and E had both delivered 12.
A restarted from a snapshot, and both then delivered the same message at 14. Position 13 was one of the group's own entries, which no application sees.
The checker assumed that a replica which has restored a snapshot stands just before its next delivery. So it kept the lost view at 13, and E seemed to fork again.

`AcceptedLosses` now learns the position of each snapshot when it is taken. This is stricter: the old guess also hid the loss of an entry at a position that was
passed over, even if an unnamed server had delivered it or the survivor had synced it. `AcceptedLossesTest` shows all three. With this change alone
the seed makes the same deliveries and passes.

## What a third review found

- The excuse for a deleted board (`cd16a74`, `82f1d5d`) covered any successful answer, including a forced reconfiguration. It also depended on the directory's entry, which a
  deletion removes, so it could miss the case that it was written for. It now takes a deletion that was ordered before the command, the answer that no copy is left, and
  no replica of that group on any server. It still cannot tell which of the two commands erased a board that the operator wanted deleted.
- `LoggedView` (`cb4b262`) is stricter than what it replaced, but it could take a frame's index for a key. Any group's record with an index from 256 to 511 looked like
  the start of a frame of the directory. Such a false frame has zeros for a checksum, and is now skipped (`InstalledRostersTest`).

A fourth review read the rule for a first erasure. It only turns an excused erasure into one that counts against the server, so it is stricter than before.

During that review seed 600 failed, in another rule. A replica from before a decree notes that it was declared lost, together with a later roster that names it again.
It crashes before its erasure is synced, and erases itself again after the restart, which is right. `wasDeclaredLost` compares the decree with the roster that the
replica opened with, which is now the later one, and so reports a violation. The rule has not been corrected yet.

## What a fourth review found

The changes of `d0b8a69` are at least as strict as what they replaced. A snapshot whose position is unknown, or is one of several, gives a position no later than the old guess,
so no less is examined. The excuse in `MistakenLoss` is narrower in its timing, its answer and the replicas that it counts. `LoggedView` skips a real frame only if its checksum is zero.
