# Model checking roster changes with Spin

**Decision:** A Spin model checks roster changes together with restarts and bad disks. It showed that old and lost disks
must also be a minority of each former roster, until all of that roster's servers know that it has been replaced.
**Commit:** `611abca`. **Status:** still holds.

**Problem.** Changing a roster (the servers that hold a board) by one server looks safe, because any majority of the old
roster overlaps any majority of the new. But our quorums also allow for old and lost disks, a coordinator may be several
rosters out of date, and a server that leaves erases its log. `testing/spec/roster-change.pml` searches those cases together. It
found no flaw in the protocol, but showed that the assumption about disks had to be stated more strictly.

## A minority of which roster?

"Old and lost disks together are a minority" is not enough if it means the present roster. Both
counterexamples use the rule that accepts an answer from a whole roster with a majority intact. A
coordinator that is out of date applies it to a roster that is over.

*Growing from four to five.*

1. E joins A, B, C and D. The joint view is installed, and an edit is safe on A, B and E.
2. A comes back with an old disk and B with none. That is a minority of five.
3. C and D logged the joint view, but never heard that it was installed. So C judges by the four. All
   answer, three of them look intact, and none has the edit.

*Replacing a server.*

1. A is cut off while D joins A, B and C, and then B leaves.
2. B comes back with an old disk, from before its tombstone. C is wiped: one of the present three.
3. A, B and C all answer, and two look intact. They start a second group from A's log.

Two other ways out were considered, and not searched. Asking a joint view's later entries for both
majorities only moves the first run to the next view. Asking a coordinator for a quorum of the new
roster too does nothing for the second run, and stops a group of three that has lost one server
while the newcomer is still empty. So the assumption covers every roster until all its servers know
that it is over ([testing/spec/README.md](../../testing/spec/README.md)). By argument, not by search, a former roster
is also harmless once one of its servers is gone for good: the other two rules need only that there
is at most one old disk.

## Making it fit

The view change's own model takes 12.4 million states for three members, three view changes and an
edit. We did not try it with a fourth. This one takes that model's result as given, that Recheck makes
reports simultaneous, and makes a view change one step. A log is one small number, gossip is
folded away, and a bad disk's history is chosen only when it reports. The same bounds with four
servers and any changes of roster take 17.3 million states.

Two deeper bitstate searches were run once, before views could name servers that had not reported. Each
was stopped after 8 minutes, far from its end, with no error: five servers, five view changes, two
edits and two bad disks (133 million states), and four servers, five view changes, one edit and two bad
disks (156 million).

## What it taught

**Most broken variants survive a small search.** `JUDGE_BY_UNINSTALLED`, `SECOND_CHANGE_EARLY` and
`LOGGING_TEACHES_NOTHING` all held with three view changes and an edit but no bad disk, and with a bad
disk but no edit. They needed both. A view that is cut wrongly must still be logged by a majority of
both rosters, and a bad disk supplies the missing member. So a simulator that
changes rosters without spoiling disks in the same run should not be expected to find them.

**A newcomer that erases too early is only a lost disk that nobody counts.** It did no harm from three
to four, nor from four to five with one bad disk. It takes two more bad disks of the five to lose an
edit. But erasing a log does not end the server's incarnation. In a first version, where logging any
view proved an empty replica, it lost an edit with no fault at all: the newcomer acknowledged the edit,
erased its log, and was proven by learning the joint view again. The code proves a replica only
when it starts work in a view, and the tombstone's promise keeps it out of the old ones.

**The code lets a newcomer go sooner than the first design did**, once a later view has kept the
roster (`Reconfiguration.wasPassedOver`). The model now does that too, and it holds.

**A report need not be up to date with its own log.** The code learns a view's roster a step after
logging it. As a variant, logging teaches nothing and entries are lost. But with a coordinator that gives
up when the cut's view shows it a later roster, as ours does, even that held (four servers, three
view changes, an edit and a bad disk; 17.1 million states, run once by hand).

**Only the old half of the joint majority was ever needed.** Installing by the new roster alone loses
entries. Installing by the old roster alone held with four servers (three view changes and a bad disk,
or four and none) and from four to five (three and none). We keep both halves: promise 1 speaks of a
majority of the view, and those searches are small.

**Two variants were at first rejected for the wrong reason**, which only reading their trails showed.
One judged by the roster of the cut's view even when that was older than the installed one. One made
its second change without a new epoch. Both were rewritten as mistakes that someone might make.
