# Two seeds that blamed the system wrongly

**Decision:** a damaged disk stays old in each group in which it was old, whichever fault damages it, and the roster checker lets a restarted replica finish erasing a log that was declared lost. **Commit:** sim: keep a damaged disk old, and let a restart finish erasing a lost log. **Status:** still holds.

Both seeds were first treated as bugs in the protocol. Neither fix changes the servers.

## Seed 3090230 at f9857a1: two old disks

The seed broke promise 2. In a group of five, A, C and E delivered a message at position 49, and B later delivered a view there.

1. E got an old disk, and never rejoined the group.
2. `ForgottenAckFault` flipped bits on E's disk. The flips missed this group's log, so the replica was still intact, and still old.
3. The fault had asked `DiskAssumption.allowsLosing`, which counts a disk as emptied and therefore as no longer old.
4. A was then allowed an old disk too. A, B, D and E formed a majority plus one of intact members, and none of them had the message.

The promises assume at most one old disk, so the fault generator was wrong. The plain bit flip already kept an old disk old, and this fault now does the same.
It draws the same random numbers as before. With the fix, the seed's trace on that commit is unchanged until 1.502 s, where A is refused the second old disk, and the seed passes.

One option was to call `allowsDamaging` as it was. That marked the disk as old in every group if it was old in any, and so refused faults that the assumption allows.
Damage now leaves each group's mark as it is, so the plain bit flip also permits slightly more than before. `ForgottenAckFaultTest` fails without the fix.

## Seed 600 at 53f9bf0: an erasure that a crash interrupted

The checker reported that C erased itself although it was on its roster.

1. C came back with a disk from before a forced reconfiguration that had excluded it.
2. It learned a roster of the later era, which included it again, and logged that roster together with the fact that its log was declared lost.
3. It erased the log, and crashed before the erasure was synced.
4. The next incarnation loaded the later roster, the flag and the old log, and erased the log again.

Step 4 is required, because that log may contradict the group's order. The checker was wrong: it judged the age of a log by the roster with which the replica was opened.
It now remembers which incarnation learned of the loss, and lets a later one finish the erasure. The permission ends when the server is flushed, or when
the later incarnation delivers a view of the new era, which shows that its log is not the lost one. The seed passes on that commit with the fix.

Excusing every server that was ever declared lost would have been simpler, but would hide the erasure of a good log. `InstalledRostersTest` has the seed's history, and four similar ones that must still be caught.

## What a review found

An independent reading found both changes sound. A damaged disk now counts as old wherever it did before the damage, which is the documented assumption, and the fault
still draws the same random numbers. The excuse for an erasure needs a loss that the existing rule had already accepted, and a later incarnation.

One gap remains. The excuse ends at a flush or at a view of the new era, and not when the erasure is synced. In between, a restarted replica could erase its new log
unnoticed, but that replica has neither been flushed nor delivered a view of the new era. The review did not run the two seeds again.
